#pragma once

#include <set>

#include "runtime/revocation/revocation_table.h"
#include "runtime/storage/file_version.h"

namespace braidcast {

// The revocation files of a state directory, which several processes may share. The functions block.
//
// Revocations belong in the main file. While another process holds its lock, they go into new files beside it, named
// MAIN.pending-ID. Those never change, and are removed once the main file has their rows.
class RevocationStore {
 public:
  RevocationStore(std::filesystem::path path, const PublicKey& publisher_public_key)
      : path_(std::move(path)), verifier_(publisher_public_key, &signature_cache_) {}

  // Reads and verifies all files, and imports the text file of an earlier release. Throws UserError.
  const RevocationsByHash& load_files();
  // Reads and verifies only the main file, which must exist. Throws SqliteError.
  void check_main_file();
  void add_revocation(const RevocationPointer& revocation);
  // If it returns, load_files would succeed and have every revocation so far, even after a power loss. Throws
  // SqliteError or std::system_error.
  void save_revocations();

  // Whether the main file may have changed, or has yet to get the rows of pending files.
  [[nodiscard]] bool needs_saving() const { return is_locked_ || read_file_version(path_) != checked_version_; }
  [[nodiscard]] bool is_empty() const { return revocations_.empty(); }

 private:
  // Adds the revocation of a row, which another process may have written, and returns its hash.
  std::uint64_t read_row(std::uint64_t stored_hash, Revocation revocation);
  RevocationTable::RowVisitor make_row_reader();
  void read_pending_files();
  void load_main_file();
  void complete_main_file();
  void write_pending_file();

  std::filesystem::path path_;
  SignatureCache signature_cache_;
  Verifier verifier_;
  RevocationsByHash revocations_;                  // All are verified.
  RevocationsByHash unsaved_;                      // Those of this process that may not be durable.
  std::set<std::filesystem::path> pending_paths_;  // Their rows are in revocations_.
  std::optional<FileVersion> checked_version_;     // Of the main file, when it was last found complete.
  bool is_locked_ = false;
};

}  // namespace braidcast
