#pragma once

#include <condition_variable>
#include <filesystem>
#include <thread>

#include "protocol/keys.h"
#include "protocol/part.h"

namespace braidcast {

// Keeps a publisher's highest epoch in a file, so that segment numbers increase after a restart of all servers,
// whatever the wall clock says. Its own thread writes. A failure is only a warning, because the stream does not depend
// on it.
class EpochFile {
 public:
  static constexpr SegmentNumber kMaxEpoch = SegmentNumber{1} << 53;  // JavaScript's limit for exact integers.

  // With another `name`, it keeps another number that must never decrease. A value of `limit` or more is damaged.
  EpochFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key, std::string name = "epoch",
            SegmentNumber limit = kMaxEpoch);

  // Returns 0 if there is none.
  [[nodiscard]] SegmentNumber load_epoch() const;
  void save_epoch(SegmentNumber epoch);

 private:
  void run_thread(const std::stop_token& stop);
  void write_epoch(SegmentNumber epoch) const;

  std::string name_;
  SegmentNumber limit_;
  std::filesystem::path path_;
  std::mutex mutex_;  // For the next two.
  std::condition_variable_any change_;
  SegmentNumber unsaved_epoch_ = 0;
  std::jthread thread_;
};

}  // namespace braidcast
