#include "runtime/storage/epoch_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <fstream>

#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/storage/directory_sync.h"

namespace braidcast {

EpochFile::EpochFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key, std::string name,
                     SegmentNumber limit)
    : name_(std::move(name)),
      limit_(limit),
      path_(absolute(directory / fmt::format("{}-{}.txt", name_, compute_key_fingerprint(publisher_public_key)))),
      thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

SegmentNumber EpochFile::load_epoch() const {
  std::ifstream file(path_);
  if (!file.is_open() && errno == ENOENT) return 0;
  std::string word;
  SegmentNumber epoch = 0;
  if (file >> word && absl::SimpleAtoi(absl::StripPrefix(word, "\xEF\xBB\xBF"), &epoch) && epoch < limit_) return epoch;
  log_warning("ignoring {}; expected a readable file with a segment number", path_.string());
  return 0;
}

void EpochFile::save_epoch(SegmentNumber epoch) {
  const std::lock_guard lock(mutex_);
  unsaved_epoch_ = epoch;
  change_.notify_one();
}

void EpochFile::run_thread(const std::stop_token& stop) {
  bool has_failed = false;
  std::unique_lock lock(mutex_);
  while (change_.wait(lock, stop, [&] { return unsaved_epoch_ != 0; })) {
    const SegmentNumber epoch = std::exchange(unsaved_epoch_, 0);
    lock.unlock();
    try {
      if (epoch > load_epoch()) write_epoch(epoch);  // A standby may share the file.
      has_failed = false;
    } catch (const std::exception& error) {
      if (!std::exchange(has_failed, true)) {
        log_warning("cannot save the {} to {}: {}; expected a writable --state-directory", name_, path_.string(),
                    error.what());
      }
    }
    lock.lock();
  }
}

void EpochFile::write_epoch(SegmentNumber epoch) const {
  create_directories(path_.parent_path());
  const std::string temporary_path = fmt::format("{}.{}", path_.string(), getpid());
  const FileDescriptor file(
      check_system_call(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644), "open"));
  check_system_call(dprintf(file.get(), "%s\n", std::to_string(epoch).c_str()), "write");
  check_system_call(fsync(file.get()), "fsync");
  std::filesystem::rename(temporary_path, path_);
  sync_parent_directories(path_);
}

}  // namespace braidcast
