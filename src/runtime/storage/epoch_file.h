#pragma once

#include "protocol/part.h"
#include "runtime/storage/state_file.h"

namespace braidcast {

// Keeps a publisher's highest epoch in a file, so that segment numbers increase after a restart of all servers,
// whatever the wall clock says.
class EpochFile {
 public:
  static constexpr SegmentNumber kMaxEpoch = SegmentNumber{1} << 53;  // JavaScript's limit for exact integers.

  // With another `name`, it keeps another number that must never decrease. A value of `limit` or more is damaged.
  EpochFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key, std::string name = "epoch",
            SegmentNumber limit = kMaxEpoch);

  // Returns 0 if there is none.
  [[nodiscard]] SegmentNumber load_epoch() const;
  void save_epoch(SegmentNumber epoch) { file_.save_text(std::to_string(epoch)); }

 private:
  SegmentNumber limit_;
  StateFile file_;
};

}  // namespace braidcast
