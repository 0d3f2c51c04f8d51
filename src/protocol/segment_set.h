#pragma once

#include <algorithm>
#include <vector>

#include "protocol/part.h"

namespace braidcast {

// Segment numbers as bit masks, newest first, so that the gaps within an epoch take no room.
class SegmentSet {
 public:
  // On the wire. It holds 1,000 consecutive numbers with any gaps, or a window in which each segment begins an epoch.
  // It also bounds the work that a false announcement causes.
  static constexpr std::size_t kMaxEncodedSize = 193;

  SegmentSet() = default;
  // The numbers from `first` to before `first` + `count`.
  static SegmentSet from_range(SegmentNumber first, int count);

  // Ignores a `segment` that is not below all others. Returns false, without adding it, if it exceeds kMaxEncodedSize.
  bool append_segment(SegmentNumber segment);
  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }
  [[nodiscard]] bool has_segment(SegmentNumber segment) const {
    return std::ranges::any_of(blocks_, [&](const Block& block) {
      return segment <= block.newest && block.newest - segment < kBlockSize &&
             (block.mask >> (block.newest - segment) & 1) != 0;
    });
  }
  // Returns 0 if the set is empty.
  [[nodiscard]] SegmentNumber get_newest_segment() const { return is_empty() ? 0 : blocks_.front().newest; }
  [[nodiscard]] std::vector<SegmentNumber> list_segments() const;
  [[nodiscard]] int count_segments() const;
  bool operator==(const SegmentSet&) const = default;

 private:
  friend class WireReader;
  friend class WireWriter;

  static constexpr SegmentNumber kBlockSize = 64;

  struct Block {
    SegmentNumber newest = 0;  // At least kBlockSize below that of the previous block.
    std::uint64_t mask = 1;    // Bit i stands for `newest` - i. Bit 0 is set.

    bool operator==(const Block&) const = default;
  };

  // With the longest encoding of the first number.
  [[nodiscard]] std::size_t compute_encoded_size() const;

  std::vector<Block> blocks_;
};

}  // namespace braidcast
