// Ownership and error handling for SQLite's C interface. Every failure throws SqliteError.
#pragma once

#include <filesystem>
#include <memory>
#include <stdexcept>

#include "common/bytes.h"
#include "common/time.h"

struct sqlite3;
struct sqlite3_file;
struct sqlite3_stmt;

namespace braidcast {

class SqliteError : public std::runtime_error {
 public:
  enum class Kind : std::uint8_t { kLocked, kDamaged, kIncompatible, kFull, kOther };

  SqliteError(Kind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}

  [[nodiscard]] Kind get_kind() const { return kind_; }

 private:
  Kind kind_;
};

class SqliteStatement {
 public:
  // Parameters count from 1, and columns from 0.
  void bind_integer(int index, std::int64_t value);
  void bind_blob(int index, ByteView bytes);
  // Returns false after the last row, and the statement can then run again.
  bool fetch_row();
  [[nodiscard]] std::int64_t get_integer(int column) const;
  [[nodiscard]] ByteView get_blob(int column) const;  // Valid until the next row.

 private:
  friend class SqliteConnection;
  explicit SqliteStatement(sqlite3_stmt* statement);

  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
};

// Its destruction rolls back an open transaction.
class SqliteConnection {
 public:
  enum class Mode : std::uint8_t { kOpenExisting, kCreate };

  // Commits survive a power loss. A statement waits up to `lock_timeout` for the lock of another connection.
  SqliteConnection(const std::filesystem::path& path, Mode mode, Duration lock_timeout = {});

  void execute_script(const std::string& sql);
  SqliteStatement prepare_statement(const char* sql);
  // Returns the first column of the first row.
  std::int64_t query_integer(const char* sql);
  // These use SQLite's own descriptor, because closing another would release the locks of the whole process.
  std::int64_t read_file_size();
  void sync_file();

 private:
  sqlite3_file* get_file();

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
};

}  // namespace braidcast
