#pragma once

#include <map>

#include "protocol/media_digest.h"
#include "publisher/input_buffer.h"

namespace braidcast {

// Finds the bytes of one published segment in the input, by the digests in its commit. It hashes each range once.
class SegmentSearch {
 public:
  // Returns whether the segment begins at `offset`, or std::nullopt if the buffer has never had that range.
  std::optional<bool> compare_range(const InputBuffer& buffer, const MacKey& key, const Commit& commit,
                                    InputOffset offset);
  // Searches the new input. A copy without lag would have delivered the segment's first byte at `expected_time`.
  // The covered lags are those of the input's run that has `known_lag`.
  SearchResult search_input(const InputBuffer& buffer, const MacKey& key, const Commit& commit, TimePoint expected_time,
                            Duration known_lag);

  // The arrival of the first byte that has yet to be compared.
  [[nodiscard]] TimePoint get_scan_time() const { return scan_time_; }
  [[nodiscard]] bool has_compared_all(const InputBuffer& buffer) const {
    return scan_offset_ + kHeadSize > buffer.get_end_offset();
  }
  [[nodiscard]] bool has_match() const { return !occurrences_.empty(); }
  [[nodiscard]] bool has_match_at(InputOffset offset) const { return occurrences_.contains(offset); }

 private:
  struct Occurrence {
    InputOffset input_run = 0;
    TimePoint arrival_time{};
  };

  void scan_segment(const InputBuffer& buffer, const MacKey& key, const Commit& commit, const InputSegment& segment);

  std::map<InputOffset, Occurrence> occurrences_;
  std::vector<InputOffset> different_offsets_;
  InputOffset scan_offset_ = 0;         // All starts before it have been compared.
  InputOffset scanned_cut_offset_ = 0;  // The same for ends.
  TimePoint scan_start_time_ = kNever;  // The arrival of the first compared byte.
  TimePoint scan_time_ = kDistantPast;
  // The compared part of the input's run around the expected time, or else of its first run.
  TimePoint covered_start_time_ = kNever;
  TimePoint covered_end_time_ = kNever;
};

}  // namespace braidcast
