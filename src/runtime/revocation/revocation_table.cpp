#include "runtime/revocation/revocation_table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <bit>

#include "runtime/storage/directory_sync.h"

namespace braidcast {
namespace {

using Mode = SqliteConnection::Mode;

constexpr int kApplicationId = 0x42524356;  // "BRCV"
constexpr int kSchemaVersion = 1;
// `hash` is not the row ID, so it has a separate index: that is quick to scan, and shows rows that the table has lost.
constexpr std::string_view kSchema = "CREATE TABLE revocations (hash INTEGER NOT NULL UNIQUE, record BLOB NOT NULL)";

[[noreturn]] void throw_damage_error(const std::string& cause) {
  throw SqliteError(SqliteError::Kind::kDamaged, cause);
}

// The file appears with its schema, so an empty one is always the result of a truncation or of an unfinished copy.
void create_database(const std::filesystem::path& path) {
  create_directories(path.parent_path());
  const std::filesystem::path temporary_path =
      path.parent_path() / fmt::format(".{}.{:.16}", path.filename().string(), format_hex(generate_secret()));
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  SqliteConnection(temporary_path, Mode::kCreate)
      .execute_script(fmt::format("BEGIN; PRAGMA application_id = {}; PRAGMA user_version = {}; {}; COMMIT",
                                  kApplicationId, kSchemaVersion, kSchema));
  if (exists(path)) return;  // Another process has created it.
  // SQLite would apply the journal of a deleted database to this one.
  std::filesystem::remove(path.string() + "-journal");
  // NFS has no RENAME_NOREPLACE, and FAT no hard links.
  int result = renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE);
  if (result != 0 && errno == EINVAL) result = link(temporary_path.c_str(), path.c_str());
  if (errno != EEXIST) check_system_call(result, "rename");
}

// SQLite itself takes an empty file for a new database, and the missing end of a page for zeros.
void begin_checked_transaction(SqliteConnection& connection, const std::string& begin_sql) {
  connection.execute_script(begin_sql);
  if (connection.query_integer("PRAGMA application_id") != kApplicationId)
    throw_damage_error("it is empty or the database of another program");
  if (const std::int64_t version = connection.query_integer("PRAGMA user_version"); version != kSchemaVersion) {
    throw SqliteError(SqliteError::Kind::kOther,
                      fmt::format("its schema version is {}, and this release reads {}", version, kSchemaVersion));
  }
  const std::int64_t expected_size =
      connection.query_integer("PRAGMA page_count") * connection.query_integer("PRAGMA page_size");
  if (const std::int64_t size = connection.read_file_size(); size < expected_size)
    throw_damage_error(fmt::format("it has {} of {} bytes", size, expected_size));
}

RevocationsByHash find_missing_revocations(SqliteConnection& connection, const RevocationsByHash& revocations) {
  absl::flat_hash_set<std::uint64_t> stored_hashes(revocations.size());
  begin_checked_transaction(connection, "BEGIN");
  for (SqliteStatement rows = connection.prepare_statement("SELECT hash FROM revocations"); rows.fetch_row();)
    stored_hashes.insert(std::bit_cast<std::uint64_t>(rows.get_integer(0)));
  connection.execute_script("COMMIT");
  RevocationsByHash missing_revocations;
  for (const auto& entry : revocations) {
    if (!stored_hashes.contains(entry.first)) missing_revocations.insert(entry);
  }
  return missing_revocations;
}

void insert_revocations(SqliteConnection& connection, const RevocationsByHash& revocations) {
  begin_checked_transaction(connection, "BEGIN IMMEDIATE");
  SqliteStatement insertion = connection.prepare_statement("INSERT OR IGNORE INTO revocations VALUES (?, ?)");
  for (const auto& [hash, revocation] : revocations) {
    const Bytes record = encode_revocation(*revocation);
    insertion.bind_integer(1, std::bit_cast<std::int64_t>(hash));
    insertion.bind_blob(2, record);
    insertion.fetch_row();
  }
  connection.execute_script("COMMIT");
}

}  // namespace

std::vector<Revocation> read_revocation_table(const std::filesystem::path& path) {
  SqliteConnection connection(path, Mode::kOpenExisting);
  begin_checked_transaction(connection, "BEGIN");
  if (connection.query_integer("SELECT count(*) FROM pragma_integrity_check WHERE integrity_check != 'ok'") != 0)
    throw_damage_error("it fails SQLite's integrity check");
  std::vector<Revocation> revocations;
  for (SqliteStatement rows = connection.prepare_statement("SELECT record FROM revocations"); rows.fetch_row();) {
    std::optional<Revocation> revocation = decode_revocation(rows.get_blob(0));
    if (!revocation) throw_damage_error(fmt::format("row {} is no revocation", revocations.size() + 1));
    revocations.push_back(std::move(*revocation));
  }
  return revocations;
}

void complete_revocation_table(const std::filesystem::path& path, const RevocationsByHash& revocations) {
  if (!exists(path)) create_database(path);
  SqliteConnection connection(path, Mode::kOpenExisting);
  const RevocationsByHash missing_revocations = find_missing_revocations(connection, revocations);
  if (!missing_revocations.empty()) insert_revocations(connection, missing_revocations);
  // The other rows may be from a backup that is only in the page cache.
  connection.sync_file();
  sync_parent_directories(path);
}

}  // namespace braidcast
