#include "runtime/revocation/revocation_database.h"

#include <sys/stat.h>

#include "common/assert.h"
#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/revocation/revocation_table.h"
#include "runtime/revocation/text_file_import.h"

namespace braidcast {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kRetryInterval = 1s;

// Changes whenever the content does. The default stands for a missing file.
struct FileVersion {
  std::uint64_t inode = 0;
  std::int64_t size = 0;
  std::chrono::nanoseconds change_time{};

  bool operator==(const FileVersion&) const = default;
};

FileVersion read_file_version(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec * 1s + std::chrono::nanoseconds{status.st_ctim.tv_nsec}};
}

// A server that started without the locked revocations could serve their tokens.
std::vector<Revocation> wait_for_revocation_table(const std::filesystem::path& path) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    try {
      if (std::error_code error; !exists(path, error) && !error) return {};
      return read_revocation_table(path);
    } catch (const SqliteError& error) {
      if (error.get_kind() != SqliteError::Kind::kLocked) throw;
      if (is_first_attempt) log_warning("waiting for another process to unlock {}", path.string());
    }
  }
}

RevocationsByHash load_database(const std::filesystem::path& path, const Verifier& verifier) {
  try {
    RevocationsByHash revocations;
    for (Revocation& revocation : wait_for_revocation_table(path)) {
      if (!verify_record(revocation, verifier))
        throw SqliteError(SqliteError::Kind::kDamaged, "a revocation has an invalid signature");
      const std::uint64_t hash = revocation.compute_hash();
      revocations.emplace(hash, std::make_shared<const Revocation>(std::move(revocation)));
    }
    return revocations;
  } catch (const SqliteError& error) {
    if (error.get_kind() != SqliteError::Kind::kDamaged)
      throw UserError("--state-directory: cannot read {}: {}", path.string(), error.what());
    throw UserError(
        "--state-directory: {} is truncated or damaged ({}), so revoked tokens could play; restore the file, or remove "
        "it if another server has an intact one",
        path.string(), error.what());
  }
}

void log_save_error(const std::filesystem::path& path, const std::exception& error) {
  const auto* sqlite_error = dynamic_cast<const SqliteError*>(&error);
  const SqliteError::Kind kind = sqlite_error == nullptr ? SqliteError::Kind::kOther : sqlite_error->get_kind();
  std::string_view remedy = "expected a writable --state-directory";
  if (kind == SqliteError::Kind::kLocked) remedy = "another process with this --state-directory may be paused";
  if (kind == SqliteError::Kind::kDamaged) remedy = "restore the file, or remove it so that this server writes it anew";
  log_error("cannot save revocations to {}: {}; {}; retrying", path.string(), error.what(), remedy);
}

}  // namespace

RevocationDatabase::RevocationDatabase(const std::filesystem::path& directory, const PublicKey& publisher_public_key)
    : path_(absolute(directory / fmt::format("revocations-{}.db", compute_key_fingerprint(publisher_public_key)))),
      publisher_public_key_(publisher_public_key),
      thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

std::vector<RevocationPointer> RevocationDatabase::load_revocations() {
  SignatureCache cache;
  const Verifier verifier(publisher_public_key_, &cache);
  RevocationsByHash revocations_by_hash = load_database(path_, verifier);
  const std::size_t stored_count = revocations_by_hash.size();
  const std::filesystem::path text_path = std::filesystem::path(path_).replace_extension(".txt");
  import_text_file(text_path, verifier, revocations_by_hash);
  if (const std::size_t count = revocations_by_hash.size() - stored_count; count > 0)
    log_info("copying {} revocations from {} to {}", count, text_path.string(), path_.filename().string());
  if (revocations_by_hash.empty()) {
    log_info("{} has no revocations, so this server enforces only those that running servers have",
             path_.parent_path().string());
  }

  std::vector<RevocationPointer> revocations;
  for (const auto& [hash, revocation] : revocations_by_hash) revocations.push_back(revocation);
  const std::lock_guard lock(mutex_);
  new_revocations_.insert(new_revocations_.end(), revocations.begin(), revocations.end());
  ++requested_sync_;
  change_.notify_one();
  return revocations;
}

void RevocationDatabase::save_revocation(RevocationPointer revocation) {
  const std::lock_guard lock(mutex_);
  new_revocations_.push_back(std::move(revocation));
  ++requested_sync_;
  change_.notify_one();
}

std::uint64_t RevocationDatabase::request_sync() {
  const std::lock_guard lock(mutex_);
  change_.notify_one();
  return ++requested_sync_;
}

void RevocationDatabase::run_thread(const std::stop_token& stop) {
  RevocationsByHash revocations;
  // Read before each comparison, so that any change during one, even this thread's, causes another.
  FileVersion compared_version;
  bool has_failed = false;
  for (bool is_last_pass = false; !is_last_pass;) {
    try {
      std::unique_lock lock(mutex_);
      change_.wait_for(lock, stop, has_failed ? kRetryInterval : kCheckInterval,
                       [&] { return !has_failed && requested_sync_ > finished_sync_; });
      is_last_pass = stop.stop_requested();
      const std::uint64_t sync_number = requested_sync_;
      const std::vector<RevocationPointer> new_revocations = std::exchange(new_revocations_, {});
      lock.unlock();

      BRAIDCAST_ASSERT(new_revocations.empty() || sync_number > finished_sync_);
      for (const RevocationPointer& revocation : new_revocations)
        revocations.emplace(revocation->compute_hash(), revocation);
      const FileVersion version = read_file_version(path_);
      if (!revocations.empty() &&
          (has_failed || sync_number > finished_sync_ || version != compared_version || version == FileVersion{})) {
        complete_revocation_table(path_, revocations);
      }
      compared_version = version;
      finished_sync_ = sync_number;
      if (std::exchange(has_failed, false)) log_info("saved all revocations to {}", path_.string());
    } catch (const std::exception& error) {
      if (!std::exchange(has_failed, true)) log_save_error(path_, error);
    }
  }
}

}  // namespace braidcast
