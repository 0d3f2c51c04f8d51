#include "runtime/revocation/revocation_store.h"

#include <absl/container/flat_hash_set.h>

#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/revocation/text_file_import.h"
#include "runtime/storage/directory_sync.h"

namespace braidcast {
namespace {

using Kind = SqliteError::Kind;

constexpr Duration kLockTimeout = 2s;
constexpr Duration kRepeatedLockTimeout = 100ms;  // While the holder seems to be paused.
constexpr int kMaxInsertionCount = 3;             // A restoration can undo each.

std::string get_pending_prefix(const std::filesystem::path& path) { return path.filename().string() + ".pending-"; }

}  // namespace

const RevocationsByHash& RevocationStore::load_files() {
  try {
    read_pending_files();  // First, because rows move from them to the main file.
    load_main_file();
  } catch (const SqliteError& error) {
    if (error.get_kind() != Kind::kDamaged)
      throw UserError("--state-directory: cannot read {}: {}", path_.string(), error.what());
    throw UserError(
        "--state-directory: {} is truncated or damaged ({}), so revoked tokens could play; restore the file, or remove "
        "it if another server has an intact one",
        path_.string(), error.what());
  } catch (const std::system_error& error) {
    throw UserError("--state-directory: cannot read {}: {}", path_.string(), error.what());
  }
  const std::size_t stored_count = revocations_.size();
  const std::filesystem::path text_path = std::filesystem::path(path_).replace_extension(".txt");
  import_text_file(text_path, verifier_, revocations_);
  if (const std::size_t count = revocations_.size() - stored_count; count > 0)
    log_info("copying {} revocations from {} to {}", count, text_path.string(), path_.filename().string());
  unsaved_ = revocations_;  // They may be only in the page cache.
  return revocations_;
}

void RevocationStore::check_main_file() { RevocationTable(path_, kLockTimeout).visit_rows(make_row_reader()); }

void RevocationStore::add_revocation(const RevocationPointer& revocation) {
  unsaved_.insert(*revocations_.emplace(revocation->compute_hash(), revocation).first);
}

void RevocationStore::save_revocations() {
  read_pending_files();
  try {
    complete_main_file();
    is_locked_ = false;
    for (const std::filesystem::path& path : std::exchange(pending_paths_, {})) unlink(path.c_str());
  } catch (const SqliteError& error) {
    if (error.get_kind() != Kind::kLocked) throw;
    if (!std::exchange(is_locked_, true)) {
      log_warning("another process has locked {}, and may be paused; saving revocations in {}* meanwhile",
                  path_.string(), get_pending_prefix(path_));
    }
    if (!unsaved_.empty()) write_pending_file();
  }
  unsaved_.clear();
}

std::uint64_t RevocationStore::read_row(std::uint64_t stored_hash, Revocation revocation) {
  const auto entry = revocations_.find(stored_hash);
  if (entry != revocations_.end() && *entry->second == revocation) return stored_hash;
  if (!verify_record(revocation, verifier_)) throw SqliteError(Kind::kDamaged, "a revocation has an invalid signature");
  const std::uint64_t hash = revocation.compute_hash();
  revocations_.emplace(hash, std::make_shared<const Revocation>(std::move(revocation)));
  return hash;
}

RevocationTable::RowVisitor RevocationStore::make_row_reader() {
  return [this](std::uint64_t hash, Revocation revocation) { read_row(hash, std::move(revocation)); };
}

void RevocationStore::read_pending_files() {
  if (!is_directory(path_.parent_path())) return;
  const std::string prefix = get_pending_prefix(path_);
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(path_.parent_path())) {
    if (!path.filename().string().starts_with(prefix) || pending_paths_.contains(path)) continue;
    try {
      RevocationTable(path, kLockTimeout).visit_rows(make_row_reader());
      pending_paths_.insert(path);
    } catch (const SqliteError& error) {
      if (exists(path))  // Otherwise another process has moved its rows.
        throw SqliteError(error.get_kind(), fmt::format("in its part {}, {}", path.filename().string(), error.what()));
    }
  }
}

// A server that started without the locked revocations could serve their tokens.
void RevocationStore::load_main_file() {
  for (bool uses_snapshot = false; exists(path_); uses_snapshot = !uses_snapshot) {
    try {
      if (uses_snapshot) return RevocationTable::visit_snapshot(path_, make_row_reader());
      return check_main_file();
    } catch (const SqliteError& error) {
      if (error.get_kind() != Kind::kLocked) throw;
    }
  }
}

// The last step is always the check of a starting server, on the file that has the name by then. Another program may
// write to it without a lock, even during an insertion.
void RevocationStore::complete_main_file() {
  const Duration lock_timeout = is_locked_ ? kRepeatedLockTimeout : kLockTimeout;
  RevocationsByHash missing_revocations = read_file_version(path_) == checked_version_ ? unsaved_ : RevocationsByHash{};
  for (int count = 0; count <= kMaxInsertionCount; ++count) {
    RevocationTable::create_file(path_, {});
    if (!missing_revocations.empty()) RevocationTable(path_, lock_timeout).insert_rows(missing_revocations);
    const FileVersion version = read_file_version(path_);  // Any change from here on causes another check.
    RevocationTable table(path_, lock_timeout);
    absl::flat_hash_set<std::uint64_t> stored_hashes(revocations_.size());
    table.visit_rows([&](std::uint64_t hash, Revocation revocation) {
      stored_hashes.insert(read_row(hash, std::move(revocation)));
    });
    missing_revocations.clear();
    for (const auto& entry : revocations_) {
      if (!stored_hashes.contains(entry.first)) missing_revocations.insert(entry);
    }
    if (!missing_revocations.empty()) continue;
    // The rows may be from a backup that is only in the page cache.
    if (!revocations_.empty()) {
      table.sync_file();
      sync_parent_directories(path_);
    }
    checked_version_ = version;
    return;
  }
  throw SqliteError(Kind::kDamaged, "it does not keep the inserted rows");
}

void RevocationStore::write_pending_file() {
  if (read_file_version(path_) != checked_version_) RevocationTable::visit_snapshot(path_, make_row_reader());
  const std::filesystem::path path =
      path_.parent_path() / fmt::format("{}{:.16}", get_pending_prefix(path_), format_hex(generate_secret()));
  RevocationTable::create_file(path, unsaved_);
  sync_parent_directories(path);
}

}  // namespace braidcast
