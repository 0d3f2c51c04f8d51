#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "protocol/messages.h"

namespace braidcast {

// The verified parts and commits that a server offers. Copies share their entries, so a snapshot is cheap.
class SegmentWindow {
 public:
  void add_part(PartPointer part);
  void add_commit(const Commit& commit);
  // Adds the segments of `other` of which this window has nothing.
  void add_missing_segments(const SegmentWindow& other);
  void remove_segment(SegmentNumber segment);

  [[nodiscard]] const Part* find_part(SegmentNumber segment, int part_index) const;
  [[nodiscard]] const Commit* find_commit(SegmentNumber segment) const;
  // Returns 0 until the segment's last part or its commit has been added.
  [[nodiscard]] int get_part_count(SegmentNumber segment) const;
  [[nodiscard]] std::uint64_t get_part_mask(SegmentNumber segment) const;
  [[nodiscard]] bool has_all_parts(SegmentNumber segment) const;
  [[nodiscard]] const Commit* get_newest_commit() const;
  [[nodiscard]] Edge get_edge() const;
  [[nodiscard]] Holdings get_holdings() const;
  // The highest mean rate of the last 3 s of media or of any longer period in the window, as of the last commit added.
  // Those periods include one from each keyframe, so a stop within a group of pictures does not lower it.
  [[nodiscard]] DataRate get_media_rate() const { return media_rate_; }

  // Of all packets.
  [[nodiscard]] DataSize compute_size() const;

  // True for a copy, until either is modified.
  [[nodiscard]] bool shares_all_entries(const SegmentWindow& other) const { return slots_ == other.slots_; }

 private:
  struct Entry {
    absl::InlinedVector<PartPointer, 8> parts;  // By index; null where missing.
    std::uint64_t part_mask = 0;
    int part_count = 0;
    int packet_count = 0;                  // Of `parts`.
    std::uint64_t last_part_sequence = 0;  // `added_part_count_` when its latest part was added.
    std::optional<Commit> commit;

    [[nodiscard]] bool has_all_parts() const { return part_count > 0 && part_mask == make_prefix_mask(part_count); }
  };
  struct Slot {
    SegmentNumber segment = 0;
    std::shared_ptr<const Entry> entry;
    bool is_settled = false;  // The entry has the commit and all parts. It saves get_holdings a cache miss.

    bool operator==(const Slot&) const = default;
  };

  [[nodiscard]] const Entry* find_entry(SegmentNumber segment) const;
  // Replaces the segment's entry, which snapshots may share, with a copy or a new entry that `modify` has changed.
  void update_entry(SegmentNumber segment, const auto& modify);
  void update_media_rate();

  std::vector<Slot> slots_;  // Newest first.
  std::uint64_t added_part_count_ = 0;
  DataRate media_rate_;
};

}  // namespace braidcast
