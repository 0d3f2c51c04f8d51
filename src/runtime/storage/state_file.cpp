#include "runtime/storage/state_file.h"

#include <utility>

#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/storage/directory_lock.h"
#include "runtime/storage/directory_sync.h"
#include "runtime/storage/temporary_file.h"

namespace braidcast {
namespace {

constexpr Duration kRetryInterval = 1s;

}  // namespace

StateFile::StateFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key, std::string name,
                     std::function<bool(const std::string&)> should_replace)
    : name_(std::move(name)),
      path_(absolute(directory / fmt::format("{}-{}.txt", name_, compute_key_fingerprint(publisher_public_key)))),
      should_replace_(std::move(should_replace)),
      thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

void StateFile::save_text(std::string text) {
  const std::lock_guard lock(mutex_);
  unsaved_text_ = std::move(text);
  change_.notify_one();
}

void StateFile::run_thread(const std::stop_token& stop) {
  bool has_failed = false;
  std::unique_lock lock(mutex_);
  while (change_.wait(lock, stop, [&] { return unsaved_text_.has_value(); })) {
    std::string text = std::exchange(unsaved_text_, std::nullopt).value();
    const bool is_last_attempt = stop.stop_requested();
    lock.unlock();
    try {
      write_text(text);
      has_failed = false;
    } catch (const std::exception& error) {
      if (!std::exchange(has_failed, true)) {
        log_warning("cannot save the {} to {}: {}; expected a writable --state-directory", name_, path_.string(),
                    error.what());
      }
    }
    lock.lock();
    if (!has_failed || is_last_attempt) continue;
    if (!change_.wait_for(lock, stop, kRetryInterval, [&] { return unsaved_text_.has_value(); }))
      unsaved_text_ = std::move(text);
  }
}

void StateFile::write_text(const std::string& text) const {
  create_directories(path_.parent_path());
  const TemporaryFile temporary_file(path_);
  const FileDescriptor file(check_system_call(
      open(temporary_file.get_path().c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644), "open"));
  check_system_call(dprintf(file.get(), "%s\n", text.c_str()), "write");
  check_system_call(fsync(file.get()), "fsync");
  {
    const FileDescriptor lock = should_replace_ ? lock_directory(path_.parent_path()) : FileDescriptor();
    if (!should_replace_ || should_replace_(text)) std::filesystem::rename(temporary_file.get_path(), path_);
  }
  sync_parent_directories(path_);
}

}  // namespace braidcast
