#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <set>
#include <thread>

#include "serve/revocation_log.h"

namespace braidcast {

// Keeps a server's revocations in a file, as lines of hex digits. Its own thread appends whatever the file lacks, also
// after a backup has replaced it. Several processes may share the file, which is created with the first revocation.
class RevocationFile final : public RevocationStorage {
 public:
  RevocationFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key);

  // Throws UserError if the file exists and cannot be read, or has a damaged line. An interrupted write is no damage,
  // because it was never confirmed.
  std::vector<RevocationPointer> load_revocations() override;
  void save_revocation(RevocationPointer revocation) override;
  std::uint64_t request_sync() override;
  [[nodiscard]] std::uint64_t get_finished_sync() const override { return finished_sync_; }

 private:
  struct Entry {
    RevocationPointer revocation;
    std::size_t line_hash = 0;
    bool needs_write = false;  // From when the file lacks it until a write and its fsync have both succeeded.
  };
  // Changes whenever the content does. The default stands for a missing file.
  struct FileVersion {
    std::uint64_t inode = 0;
    std::int64_t size = 0;
    std::chrono::nanoseconds change_time{};

    bool operator==(const FileVersion&) const = default;
  };

  void run_thread(const std::stop_token& stop);
  // Returns whether all entries are durable, and otherwise needs another call. Throws std::system_error.
  bool complete_file();
  [[nodiscard]] FileVersion read_file_version() const;

  std::filesystem::path path_;
  PublicKey publisher_public_key_;
  std::atomic<std::uint64_t> finished_sync_ = 0;

  std::mutex mutex_;  // For the next three.
  std::condition_variable_any change_;
  std::vector<RevocationPointer> new_revocations_;
  std::uint64_t requested_sync_ = 0;

  // Only `thread_` uses the next six.
  std::vector<Entry> entries_;
  std::size_t durable_count_ = 0;  // The first entries, which are in `durable_version_`.
  FileVersion durable_version_;
  // By the size of each incomplete line. If it was already rewritten when first read, the revocations up to its
  // rewrite.
  std::map<std::size_t, std::size_t> max_required_counts_;
  std::set<std::string> pending_markers_;          // Of incomplete lines, for the next write.
  std::optional<FileVersion> unverified_version_;  // It was synced with all entries, but not yet read back.
  std::jthread thread_;
};

}  // namespace braidcast
