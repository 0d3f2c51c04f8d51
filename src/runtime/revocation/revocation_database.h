#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <thread>

#include "runtime/revocation/revocation_store.h"

namespace braidcast {

// Keeps a server's revocations in an SQLite file. Its own thread creates the file, and inserts whatever the file
// lacks, also after a backup has replaced it. Several processes may share the file.
class RevocationDatabase final : public RevocationStorage {
 public:
  RevocationDatabase(const std::filesystem::path& directory, const PublicKey& publisher_public_key);

  // Call it first. Includes those in the text file of an earlier release. Throws UserError if either file is unreadable
  // or damaged.
  std::vector<RevocationPointer> load_revocations() override;
  void save_revocation(RevocationPointer revocation) override;
  std::uint64_t request_sync() override;
  [[nodiscard]] std::uint64_t get_finished_sync() const override { return finished_sync_; }

 private:
  void run_thread(const std::stop_token& stop);

  std::filesystem::path path_;
  RevocationStore store_;  // It belongs to the thread from the first request on.
  std::atomic<std::uint64_t> finished_sync_ = 0;

  std::mutex mutex_;  // For the next three.
  std::condition_variable_any change_;
  std::vector<RevocationPointer> new_revocations_;
  std::uint64_t requested_sync_ = 0;

  std::jthread thread_;
};

}  // namespace braidcast
