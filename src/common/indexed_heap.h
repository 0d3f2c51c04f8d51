#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "common/prefetch.h"
#include "common/time.h"

namespace braidcast {

// A min-heap of small indexes, each with a time that can change. It allocates only when it grows.
class IndexedHeap {
 public:
  struct Entry {
    TimePoint time;
    std::uint32_t index = 0;
  };

  // Inserts `index` or moves it. With kNever, removes it.
  void set_time(std::uint32_t index, TimePoint time) {
    if (time == kNever) return remove_index(index);
    if (index >= positions_.size()) positions_.resize(index + 1, kAbsent);
    if (positions_[index] == kAbsent) {
      entries_.emplace_back();
      sift_entry(entries_.size() - 1, {time, index});
    } else if (entries_[positions_[index]].time != time) {
      sift_entry(positions_[index], {time, index});
    }
  }

  void remove_index(std::uint32_t index) {
    if (!has_index(index)) return;
    const std::size_t position = positions_[index];
    const Entry last = entries_.back();
    entries_.pop_back();
    positions_[index] = kAbsent;
    if (position < entries_.size()) sift_entry(position, last);
  }

  [[nodiscard]] bool has_index(std::uint32_t index) const {
    return !entries_.empty() && index < positions_.size() && positions_[index] != kAbsent;
  }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] TimePoint get_first_time() const { return entries_.empty() ? kNever : entries_.front().time; }
  // Requires an entry.
  [[nodiscard]] std::uint32_t get_first_index() const { return entries_.front().index; }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  // Replaces `entries` with up to `max_count` of those whose time is at most `time`, from the root down.
  void collect_entries(TimePoint time, std::size_t max_count, std::vector<Entry>& entries) const {
    entries.clear();
    if (!is_empty() && entries_.front().time <= time) entries.push_back(entries_.front());
    for (std::size_t parent = 0; parent < entries.size(); ++parent) {
      const std::size_t first = positions_[entries[parent].index] * kArity + 1;
      for (std::size_t child = first; child < std::min(first + kArity, entries_.size()); ++child) {
        if (entries.size() == max_count) return;
        if (entries_[child].time <= time) entries.push_back(entries_[child]);
      }
    }
  }
  void prefetch_position(std::uint32_t index) const {
    if (index < positions_.size()) prefetch_memory(&positions_[index], sizeof positions_[index]);
  }

 private:
  static constexpr std::uint32_t kAbsent = UINT32_MAX;
  static constexpr std::size_t kArity = 4;  // The children of a node are about one cache line.

  // Stores `entry` at the vacant `position`, or as far above or below it as the heap order requires.
  void sift_entry(std::size_t position, Entry entry) {
    while (position > 0 && entry.time < entries_[(position - 1) / kArity].time) {
      store_entry(position, entries_[(position - 1) / kArity]);
      position = (position - 1) / kArity;
    }
    for (std::size_t first = position * kArity + 1; first < entries_.size(); first = position * kArity + 1) {
      std::size_t least = first;
      TimePoint least_time = entries_[first].time;
      for (std::size_t child = first + 1; child < std::min(first + kArity, entries_.size()); ++child) {
        const TimePoint time = entries_[child].time;
        least += static_cast<std::size_t>(time < least_time) * (child - least);  // A branch would be unpredictable.
        least_time = std::min(least_time, time);
      }
      if (entry.time <= least_time) break;
      store_entry(position, entries_[least]);
      position = least;
    }
    store_entry(position, entry);
  }

  void store_entry(std::size_t position, Entry entry) {
    entries_[position] = entry;
    positions_[entry.index] = static_cast<std::uint32_t>(position);
  }

  std::vector<Entry> entries_;
  std::vector<std::uint32_t> positions_;
};

}  // namespace braidcast
