#pragma once

#include <functional>

#include "runtime/storage/sqlite_connection.h"
#include "serve/revocation_log.h"

namespace braidcast {

using RevocationsByHash = absl::btree_map<std::uint64_t, RevocationPointer>;

// Blocking access to one SQLite file of revocations. Open it anew for each step, because it may have been replaced or
// overwritten. The functions throw SqliteError, also for a truncated file, or std::system_error.
class RevocationTable {
 public:
  using RowVisitor = std::function<void(std::uint64_t stored_hash, Revocation revocation)>;

  // Does nothing if the file exists. Its name is not yet durable.
  static void create_file(const std::filesystem::path& path, const RevocationsByHash& revocations);
  // The same as visit_rows, for a file whose lock a paused process holds. The error is kLocked if the file changes.
  static void visit_snapshot(const std::filesystem::path& path, const RowVisitor& visit_row);

  RevocationTable(const std::filesystem::path& path, Duration lock_timeout)
      : connection_(path, SqliteConnection::Mode::kOpenExisting, lock_timeout) {}

  // Checks the whole file, but no signature.
  void visit_rows(const RowVisitor& visit_row);
  // Leaves a truncated or foreign file unchanged.
  void insert_rows(const RevocationsByHash& revocations);
  void sync_file() { connection_.sync_file(); }

 private:
  SqliteConnection connection_;
};

}  // namespace braidcast
