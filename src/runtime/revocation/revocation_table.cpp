#include "runtime/revocation/revocation_table.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <bit>

#include "runtime/storage/directory_lock.h"
#include "runtime/storage/file_version.h"
#include "runtime/storage/temporary_file.h"

namespace braidcast {
namespace {

using Mode = SqliteConnection::Mode;

constexpr int kApplicationId = 0x42524356;  // "BRCV"
constexpr int kSchemaVersion = 1;
// `hash` is not the row ID, so it has a separate index, which shows rows that the table has lost.
constexpr std::string_view kSchema = "CREATE TABLE revocations (hash INTEGER NOT NULL UNIQUE, record BLOB NOT NULL)";

[[noreturn]] void throw_damage_error(const std::string& cause) {
  throw SqliteError(SqliteError::Kind::kDamaged, cause);
}

std::filesystem::path get_journal_path(const std::filesystem::path& path) { return path.string() + "-journal"; }

// SQLite itself takes an empty file for a new database, and the missing end of a page for zeros.
void begin_checked_transaction(SqliteConnection& connection, const std::string& begin_sql) {
  connection.execute_script(begin_sql);
  if (connection.query_integer("PRAGMA application_id") != kApplicationId)
    throw_damage_error("it is empty or the database of another program");
  if (const std::int64_t version = connection.query_integer("PRAGMA user_version"); version != kSchemaVersion) {
    throw SqliteError(SqliteError::Kind::kIncompatible,
                      fmt::format("its schema version is {}, and this release reads {}", version, kSchemaVersion));
  }
  const std::int64_t expected_size =
      connection.query_integer("PRAGMA page_count") * connection.query_integer("PRAGMA page_size");
  if (const std::int64_t size = connection.read_file_size(); size < expected_size)
    throw_damage_error(fmt::format("it has {} of {} bytes", size, expected_size));
}

void insert_and_commit(SqliteConnection& connection, const RevocationsByHash& revocations) {
  SqliteStatement insertion = connection.prepare_statement("INSERT OR IGNORE INTO revocations VALUES (?, ?)");
  for (const auto& [hash, revocation] : revocations) {
    insertion.bind_integer(1, std::bit_cast<std::int64_t>(hash));
    insertion.bind_blob(2, encode_revocation(*revocation));
    insertion.fetch_row();
  }
  connection.execute_script("COMMIT");
}

}  // namespace

// The file appears with its schema, so an empty one is always the result of a truncation or of an unfinished copy.
void RevocationTable::create_file(const std::filesystem::path& path, const RevocationsByHash& revocations) {
  if (exists(path)) return;
  create_directories(path.parent_path());
  const TemporaryFile file(path);
  {
    SqliteConnection connection(file.get_path(), Mode::kCreate);
    connection.execute_script(fmt::format("BEGIN; PRAGMA application_id = {}; PRAGMA user_version = {}; {}",
                                          kApplicationId, kSchemaVersion, kSchema));
    insert_and_commit(connection, revocations);
  }
  // SQLite would apply the journal of a deleted database to this one. Without the lock, the journal could be that of a
  // file which another process has just created.
  const FileDescriptor lock = lock_directory(path.parent_path());
  if (exists(path)) return;
  std::filesystem::remove(get_journal_path(path));
  // NFS has no RENAME_NOREPLACE, and FAT no hard links.
  int result = renameat2(AT_FDCWD, file.get_path().c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE);
  if (result != 0 && errno == EINVAL) result = link(file.get_path().c_str(), path.c_str());
  if (errno != EEXIST) check_system_call(result, "rename");
}

// A copy of both files is what a crash of that process would leave, so SQLite rolls it back to the last commit.
void RevocationTable::visit_snapshot(const std::filesystem::path& path, const RowVisitor& visit_row) {
  const TemporaryFile copy(path);
  const std::filesystem::path journal_copy_path = get_journal_path(copy.get_path());
  const absl::Cleanup remove_journal_copy = [&] { unlink(journal_copy_path.c_str()); };
  const auto read_versions = [&] {
    return std::pair(read_file_version(path), read_file_version(get_journal_path(path)));
  };
  const auto versions = read_versions();
  std::error_code error;
  copy_file(path, copy.get_path(), error);
  if (!error && versions.second != FileVersion{}) copy_file(get_journal_path(path), journal_copy_path, error);
  if (read_versions() != versions) throw SqliteError(SqliteError::Kind::kLocked, "another process is writing to it");
  if (error) throw std::system_error(error, "copy of the locked file");
  RevocationTable(copy.get_path(), 0s).visit_rows(visit_row);
}

void RevocationTable::visit_rows(const RowVisitor& visit_row) {
  begin_checked_transaction(connection_, "BEGIN");
  if (connection_.query_integer("SELECT count(*) FROM pragma_integrity_check WHERE integrity_check != 'ok'") != 0)
    throw_damage_error("it fails SQLite's integrity check");
  for (SqliteStatement rows = connection_.prepare_statement("SELECT hash, record FROM revocations");
       rows.fetch_row();) {
    std::optional<Revocation> revocation = decode_revocation(rows.get_blob(1));
    if (!revocation) throw_damage_error("a row is no revocation");
    visit_row(std::bit_cast<std::uint64_t>(rows.get_integer(0)), std::move(*revocation));
  }
  connection_.execute_script("COMMIT");
}

void RevocationTable::insert_rows(const RevocationsByHash& revocations) {
  begin_checked_transaction(connection_, "BEGIN IMMEDIATE");
  insert_and_commit(connection_, revocations);
}

}  // namespace braidcast
