#include "runtime/revocation/revocation_database.h"

#include "common/assert.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kRetryInterval = 1s;
// Each pass checks the whole file, and a revocation arrives both directly and through peers.
constexpr Duration kBatchDelay = 10ms;

std::string_view select_remedy(const std::exception& error) {
  using Kind = SqliteError::Kind;
  const auto* sqlite_error = dynamic_cast<const SqliteError*>(&error);
  const auto* system_error = dynamic_cast<const std::system_error*>(&error);
  const Kind kind = sqlite_error != nullptr ? sqlite_error->get_kind() : Kind::kOther;
  const int error_number = system_error != nullptr ? system_error->code().value() : 0;
  if (kind == Kind::kDamaged) return "remove the file, so that this server writes it anew";
  if (kind == Kind::kIncompatible) return "give this server its own --state-directory";
  if (kind == Kind::kLocked || error_number == EWOULDBLOCK)
    return "another process with this --state-directory may be paused";
  if (kind == Kind::kFull || error_number == ENOSPC || error_number == EDQUOT) return "free space on its disk";
  return "expected a writable --state-directory on a working disk";
}

}  // namespace

RevocationDatabase::RevocationDatabase(const std::filesystem::path& directory, const PublicKey& publisher_public_key)
    : path_(absolute(directory / fmt::format("revocations-{}.db", compute_key_fingerprint(publisher_public_key)))),
      store_(path_, publisher_public_key),
      thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

std::vector<RevocationPointer> RevocationDatabase::load_revocations() {
  const std::lock_guard lock(mutex_);
  BRAIDCAST_ASSERT(requested_sync_ == 0);
  std::vector<RevocationPointer> revocations;
  for (const auto& [hash, revocation] : store_.load_files()) revocations.push_back(revocation);
  if (revocations.empty()) {
    log_info("{} has no revocations, so this server enforces only those that running servers have",
             path_.parent_path().string());
  }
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
  if (std::unique_lock lock(mutex_); !change_.wait(lock, stop, [&] { return requested_sync_ > 0; })) return;
  std::string_view remedy;  // Of the last pass, if that has failed.
  bool was_error = false;
  for (bool is_last_pass = false; !is_last_pass;) {
    try {
      std::unique_lock lock(mutex_);
      change_.wait_for(lock, stop, remedy.empty() ? kCheckInterval : kRetryInterval,
                       [&] { return remedy.empty() && requested_sync_ > finished_sync_; });
      if (requested_sync_ > finished_sync_) change_.wait_for(lock, stop, kBatchDelay, [] { return false; });
      is_last_pass = stop.stop_requested();
      const std::uint64_t sync_number = requested_sync_;
      const std::vector<RevocationPointer> new_revocations = std::exchange(new_revocations_, {});
      lock.unlock();

      BRAIDCAST_ASSERT(new_revocations.empty() || sync_number > finished_sync_);
      for (const RevocationPointer& revocation : new_revocations) store_.add_revocation(revocation);
      if (!remedy.empty() || sync_number > finished_sync_ || store_.needs_saving()) store_.save_revocations();
      finished_sync_ = sync_number;
      if (!std::exchange(remedy, {}).empty()) log_info("saved all revocations to {}", path_.string());
    } catch (const std::exception& error) {
      const std::string_view previous_remedy = std::exchange(remedy, select_remedy(error));
      const bool is_error = !store_.is_empty();  // Until then, nothing is at risk.
      if (std::exchange(was_error, is_error) == is_error && remedy == previous_remedy) continue;
      const std::string message =
          fmt::format("cannot save revocations to {}: {}; {}; retrying", path_.string(), error.what(), remedy);
      is_error ? log_error("{}", message) : log_warning("{}", message);
    }
  }
}

}  // namespace braidcast
