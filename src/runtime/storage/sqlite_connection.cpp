#include "runtime/storage/sqlite_connection.h"

#include <sqlite3.h>

#include "common/file_descriptor.h"

namespace braidcast {
namespace {

void check_result(sqlite3* connection, int result) {
  if (result == SQLITE_OK) return;
  const std::string message =
      result == sqlite3_errcode(connection) ? sqlite3_errmsg(connection) : sqlite3_errstr(result);
  if (result == SQLITE_BUSY) throw SqliteError(SqliteError::Kind::kLocked, message);
  if (result == SQLITE_FULL) throw SqliteError(SqliteError::Kind::kFull, message);
  // The statements are constants, so SQLITE_ERROR means that the file lacks their table or has an unknown format.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_ERROR)
    throw SqliteError(SqliteError::Kind::kDamaged, message);
  const int system_error = result == SQLITE_IOERR || result == SQLITE_CANTOPEN ? sqlite3_system_errno(connection) : 0;
  throw SqliteError(SqliteError::Kind::kOther,
                    system_error == 0 ? message : message + ": " + format_errno(system_error));
}

}  // namespace

SqliteStatement::SqliteStatement(sqlite3_stmt* statement) : statement_(statement, sqlite3_finalize) {}

void SqliteStatement::bind_integer(int index, std::int64_t value) {
  check_result(sqlite3_db_handle(statement_.get()), sqlite3_bind_int64(statement_.get(), index, value));
}

void SqliteStatement::bind_blob(int index, ByteView bytes) {
  check_result(sqlite3_db_handle(statement_.get()),
               sqlite3_bind_blob64(statement_.get(), index, bytes.data(), bytes.size(), SQLITE_TRANSIENT));
}

bool SqliteStatement::fetch_row() {
  if (sqlite3_step(statement_.get()) == SQLITE_ROW) return true;
  // It returns the error of the last step.
  check_result(sqlite3_db_handle(statement_.get()), sqlite3_reset(statement_.get()));
  return false;
}

std::int64_t SqliteStatement::get_integer(int column) const { return sqlite3_column_int64(statement_.get(), column); }

ByteView SqliteStatement::get_blob(int column) const {
  const auto* data = static_cast<ByteView::const_pointer>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

SqliteConnection::SqliteConnection(const std::filesystem::path& path, Mode mode, Duration lock_timeout)
    : connection_(nullptr, sqlite3_close) {
  sqlite3* connection = nullptr;
  const int flags = SQLITE_OPEN_READWRITE | (mode == Mode::kCreate ? SQLITE_OPEN_CREATE : 0);
  const int result = sqlite3_open_v2(path.c_str(), &connection, flags, nullptr);
  connection_.reset(connection);
  check_result(connection, result);
  check_result(connection, sqlite3_busy_timeout(connection, static_cast<int>(lock_timeout / 1ms)));
  execute_script("PRAGMA synchronous = EXTRA");  // FULL does not sync the journal's deletion, which is the commit.
}

void SqliteConnection::execute_script(const std::string& sql) {
  check_result(connection_.get(), sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

SqliteStatement SqliteConnection::prepare_statement(const char* sql) {
  sqlite3_stmt* statement = nullptr;
  check_result(connection_.get(), sqlite3_prepare_v2(connection_.get(), sql, -1, &statement, nullptr));
  return SqliteStatement(statement);
}

std::int64_t SqliteConnection::query_integer(const char* sql) {
  SqliteStatement statement = prepare_statement(sql);
  if (!statement.fetch_row()) throw SqliteError(SqliteError::Kind::kOther, std::string(sql) + " returned no row");
  return statement.get_integer(0);
}

std::int64_t SqliteConnection::read_file_size() {
  sqlite3_file* file = get_file();
  sqlite3_int64 size = 0;
  check_result(connection_.get(), file->pMethods->xFileSize(file, &size));
  return size;
}

void SqliteConnection::sync_file() {
  sqlite3_file* file = get_file();
  check_result(connection_.get(), file->pMethods->xSync(file, SQLITE_SYNC_FULL));
}

sqlite3_file* SqliteConnection::get_file() {
  sqlite3_file* file = nullptr;
  check_result(connection_.get(), sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_FILE_POINTER, &file));
  return file;
}

}  // namespace braidcast
