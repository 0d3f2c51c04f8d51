// The streams of one server. A connection names its stream by an index, which is stable until the stream is removed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/assert.h"
#include "common/indexed_heap.h"
#include "serve/server_content.h"
#include "serve/server_statistics.h"

namespace braidcast {

using StreamIndex = std::uint8_t;

// A stream's content, and what the SendScheduler derives from it.
struct ServedStream {
  std::shared_ptr<const ServerContent> content;  // Null in an unused slot.
  Edge edge;
  const Commit* newest_commit = nullptr;
  bool has_sent_burst = false;           // From `content`, whose parts the driver may still refer to.
  TimePoint news_time = kDistantPast;    // When the edge or the newest commit last changed.
  TimePoint growth_time = kDistantPast;  // When the number of members last rose.
  TimePoint first_member_time = kNever;
  IndexedHeap waiting_connections;  // Those with a job that waits for content.
  IndexedHeap subscribers;          // Those that need announcements.
  Holdings holdings;
  ReportedCounts reported_counts;
};

class StreamTable {
 public:
  // Returns the index of `stream`. A new one has empty content.
  StreamIndex add_stream(StreamNumber stream) {
    if (const auto index = find_index(stream)) return *index;
    auto slot = std::ranges::find_if(slots_, [](const ServedStream& each) { return !each.content; });
    if (slot == slots_.end()) slot = slots_.emplace(slot);
    BRAIDCAST_ASSERT(slots_.size() <= kMaxStreamCount + 1);
    slot->content = std::make_shared<const ServerContent>(ServerContent{.stream = stream});
    return indexes_[stream] = static_cast<StreamIndex>(slot - slots_.begin());
  }
  void remove_stream(StreamIndex index) {
    BRAIDCAST_ASSERT(slots_[index].waiting_connections.is_empty() && slots_[index].subscribers.is_empty());
    indexes_.erase(slots_[index].content->stream);
    slots_[index] = {};
  }

  [[nodiscard]] std::optional<StreamIndex> find_index(StreamNumber stream) const {
    const auto entry = indexes_.find(stream);
    return entry == indexes_.end() ? std::nullopt : std::optional(entry->second);
  }
  [[nodiscard]] const ServerContent* find_content(StreamNumber stream) const {
    const auto index = find_index(stream);
    return index ? slots_[*index].content.get() : nullptr;
  }
  [[nodiscard]] std::vector<std::pair<StreamNumber, ReportedCounts>> list_reported_counts() const {
    std::vector<std::pair<StreamNumber, ReportedCounts>> counts;
    counts.reserve(indexes_.size());
    for (const auto& [stream, index] : indexes_) counts.emplace_back(stream, slots_[index].reported_counts);
    return counts;
  }
  // Whether the stream exceeds its admitted rate beside one with media that does not, whose clients then precede its
  // own.
  [[nodiscard]] bool must_yield(StreamIndex index) const {
    return slots_[index].content->exceeds_admitted_rate && std::ranges::any_of(slots_, [](const ServedStream& each) {
             return each.content && each.content->window.get_newest_commit() && !each.content->exceeds_admitted_rate;
           });
  }
  [[nodiscard]] bool has_accepting_stream() const {
    return std::ranges::any_of(slots_, [](const auto& each) { return each.content && each.content->is_accepting; });
  }
  [[nodiscard]] std::vector<std::string_view> list_names() const {
    std::vector<std::string_view> names;
    names.reserve(indexes_.size());
    for (const auto& [stream, index] : indexes_) names.push_back(slots_[index].content->get_stream_name());
    return names;
  }
  // Those that `denials` permit to `claims`, ordered by name, from `first_name` on.
  [[nodiscard]] std::vector<StreamListEntry> list_streams(const Claims& claims, const Denials& denials,
                                                          std::string_view first_name) const {
    std::vector<StreamListEntry> entries;
    for (const ServedStream& slot : slots_) {
      if (!slot.content) continue;
      const std::string_view name = slot.content->key ? slot.content->key->get_stream_name() : "";
      if (name >= first_name && denials.permits_stream(claims, name))
        entries.push_back(
            {std::string(name), slot.content->live_rate.has_value(), slot.content->live_rate.value_or(DataRate{})});
    }
    std::ranges::sort(entries, {}, &StreamListEntry::name);
    return entries;
  }
  ServedStream& operator[](StreamIndex index) { return slots_[index]; }
  const ServedStream& operator[](StreamIndex index) const { return slots_[index]; }

 private:
  std::vector<ServedStream> slots_;
  absl::flat_hash_map<StreamNumber, StreamIndex> indexes_;
};

}  // namespace braidcast
