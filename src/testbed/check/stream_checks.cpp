#include "testbed/check/stream_checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "testbed/check/restoration_prover.h"

namespace braidcast {
namespace {

constexpr RecordTime kRestoreLimit = 2s;
// A seeder counts toward the acknowledgments required only once it has had this long to register.
constexpr RecordTime kRegistrationDuration = 1500ms;
// A seeder that lacks a segment this long after its third holder is no longer live, until it has had three in time.
constexpr RecordTime kLagTimeout = 750ms;
constexpr RecordTime kLagRecoveryDuration = 3s + 2 * kLagTimeout;

struct HolderChange {
  RecordTime time{};
  bool is_loss = false;  // Gains sort first.
  bool is_eviction = false;
  int seeder_index = 0;  // Of a gain.

  auto operator<=>(const HolderChange&) const = default;
};

struct SegmentHolders {
  int acknowledgment_count = 0;
  int last_acknowledging_seeder = -1;  // The records of a restarted seeder are adjacent, and it counts once.
  std::vector<HolderChange> changes;
};

// In the order of the timeline's numbered segments.
std::vector<SegmentHolders> collect_holders(const RunTimeline& timeline) {
  std::vector<SegmentHolders> all_holders(timeline.get_numbered_segments().size());
  const std::vector<SeederRecord>& seeders = timeline.get_records().seeders;
  for (std::size_t record_index = 0; record_index < seeders.size(); ++record_index) {
    const int seeder_index = seeders[record_index].profile.index;
    for (const HoldingRecord& holding : seeders[record_index].holdings) {
      const StreamSegment* segment = timeline.find_numbered_segment(holding.segment);
      if (segment == nullptr) continue;
      SegmentHolders& holders = all_holders[segment - timeline.get_numbered_segments().data()];
      const RecordTime holding_start_time = holding.start_time - timeline.get_tolerance();
      if (holding_start_time <= segment->publish_time) {
        holders.acknowledgment_count += std::exchange(holders.last_acknowledging_seeder, seeder_index) != seeder_index;
      }
      for (const TimeInterval live : timeline.get_live_intervals(record_index)) {
        if (!live.overlaps_interval({holding_start_time, holding.end_time})) continue;
        holders.changes.push_back(
            {.time = std::max(live.start_time, holding_start_time), .seeder_index = seeder_index});
        holders.changes.push_back({std::min(live.end_time, holding.end_time), true, holding.end_time < live.end_time});
      }
    }
  }
  return all_holders;
}

// The publisher keeps the window too, until its process ends.
bool has_publisher_copy(const RunTimeline& timeline, const StreamSegment& segment, RecordTime time) {
  if (time >= segment.publisher_finish_time) return false;
  return std::ranges::none_of(timeline.get_faults(NodeRole::kPublisher, segment.publisher_index),
                              [&](const FaultRecord& fault) {
                                const bool loses_copy = fault.process_state == FaultRecord::ProcessState::kEnded;
                                return fault.effect == FaultRecord::Effect::kDown && fault.start_time <= time &&
                                       fault.end_time > (loses_copy ? segment.publish_time : time);
                              });
}

bool can_restore(const RunTimeline& timeline, const StreamSegment& segment, int holder_count, RecordTime time) {
  const PoolState& pool = timeline.get_pool_states({time, time + 1ms}).front();
  // All copies of a segment that was published during a split are on its publisher's side.
  if (timeline.has_split({segment.ingest_time, segment.publish_time}) && timeline.has_split({time, time + 1ms}) &&
      timeline.count_connected_seeders(segment.publisher_index, {time, time + 1ms}) < kPromisedHolderCount) {
    return false;
  }
  return pool.live_count >= kPromisedHolderCount &&
         (holder_count > 0 || (pool.connected_count > 0 && has_publisher_copy(timeline, segment, time)));
}

// Returns the first breach of the promise that `segment` keeps three live holders.
std::optional<Violation> find_holder_deficit(const RunTimeline& timeline, const StreamSegment& segment,
                                             std::vector<HolderChange>& changes, const RestorationProver& prover) {
  std::ranges::sort(changes);
  const RecordTime end_time =
      std::min(segment.publish_time + kPromisedWindowDuration - timeline.get_tolerance(), timeline.get_end_time());
  int holder_count = 0;
  RecordTime restorable_time = kNoRecordTime;  // Since when a deficit has existed and could have been removed.
  auto change = changes.begin();
  for (RecordTime time = segment.publish_time; time < end_time;) {
    bool has_eviction = false;
    for (; change != changes.end() && change->time <= time; ++change) {
      holder_count += change->is_loss ? -1 : 1;
      has_eviction |= change->is_eviction;
    }
    const RecordTime next_change_time = change == changes.end() ? end_time : change->time;
    if (holder_count >= kPromisedHolderCount) {
      restorable_time = kNoRecordTime;
      time = next_change_time;
      continue;
    }
    restorable_time =
        can_restore(timeline, segment, holder_count, time) ? std::min(restorable_time, time) : kNoRecordTime;
    if (has_eviction || time - restorable_time >= kRestoreLimit + timeline.get_tolerance()) {
      return Violation{time, Promise::kReplication,
                       fmt::format("segment {} has {} live holders {} ms after its publication, {}", segment.segment,
                                   holder_count, (time - segment.publish_time).count(),
                                   has_eviction ? "because one evicted it" : "and has had under three for over 2 s"),
                       has_eviction ? "" : prover.find_proof({restorable_time, time})};
    }
    time += 1ms;
  }
  return std::nullopt;
}

std::optional<Violation> find_early_publication(const RunTimeline& timeline, const StreamSegment& segment,
                                                int acknowledgment_count, std::span<const int> lagging_indexes) {
  if (acknowledgment_count >= compute_required_acknowledgment_count(INT_MAX)) return std::nullopt;
  const int live_count = timeline.count_connected_seeders(
      segment.publisher_index, {segment.publish_time - kRegistrationDuration, segment.publish_time}, lagging_indexes);
  const int required_count = compute_required_acknowledgment_count(live_count);
  if (acknowledgment_count >= required_count) return std::nullopt;
  return Violation{segment.publish_time, Promise::kReplication,
                   fmt::format("segment {} was published with {} holders; {} live seeders require {}", segment.segment,
                               acknowledgment_count, live_count, required_count)};
}

// Returns the seeders that need not count toward the quorum of `segment`. `end_times` has, by seeder index, until when
// earlier segments have shown that.
std::vector<int> update_lagging_seeders(const RunTimeline& timeline, const StreamSegment& segment,
                                        std::vector<HolderChange>& changes, std::map<int, RecordTime>& end_times) {
  std::erase_if(end_times, [&](const auto& entry) { return entry.second < segment.publish_time; });
  std::ranges::sort(changes);
  int gain_count = 0;
  const auto third = std::ranges::find_if(
      changes, [&](const HolderChange& change) { return !change.is_loss && ++gain_count == kPromisedHolderCount; });
  if (third == changes.end()) return {};
  const bool has_waited = segment.publish_time - third->time >= kLagTimeout;
  const std::vector<SeederRecord>& seeders = timeline.get_records().seeders;
  for (std::size_t record_index = 0; record_index < seeders.size() && (has_waited || !end_times.empty());
       ++record_index) {
    const int index = seeders[record_index].profile.index;
    if (!has_waited && !end_times.contains(index)) continue;
    // Half of the timeout is left to the acknowledgement.
    const RecordTime due_time =
        (end_times.contains(index) ? third->time + kLagTimeout : segment.publish_time) - kLagTimeout / 2;
    const auto is_timely = [&](const HolderChange& change) {
      return !change.is_loss && change.seeder_index == index && change.time <= due_time;
    };
    const auto is_running = [&](TimeInterval live) { return live.contains_time(due_time); };
    if (std::ranges::none_of(changes, is_timely) &&
        std::ranges::any_of(timeline.get_live_intervals(record_index), is_running))
      end_times[index] = segment.publish_time + kLagRecoveryDuration;
  }
  std::vector<int> indexes;
  indexes.reserve(end_times.size());
  for (const auto& [index, end_time] : end_times) indexes.push_back(index);
  return indexes;
}

// Returns one record per segment number and content.
std::vector<PlayedContentRecord> merge_contents(const std::vector<PlayedContentRecord>& contents) {
  std::map<std::pair<SegmentNumber, Sha256Digest>, PlayedContentRecord> merged;
  for (const PlayedContentRecord& content : contents) {
    const auto [entry, is_new] = merged.try_emplace({content.segment, content.media_sha256}, content);
    if (is_new) continue;
    PlayedContentRecord& sum = entry->second;
    sum.earliest_play_time = std::min(sum.earliest_play_time, content.earliest_play_time);
    sum.latest_play_time = std::max(sum.latest_play_time, content.latest_play_time);
    sum.play_count += content.play_count;
    sum.late_play_count += content.late_play_count;
  }
  std::vector<PlayedContentRecord> result;
  result.reserve(merged.size());
  for (const auto& [key, content] : merged) result.push_back(content);
  return result;
}

}  // namespace

// A successor with an earlier copy of the feed keeps the deadlines of the later copy, which the viewers have followed.
RecordTime compute_live_edge_deadline(const RunTimeline& timeline, const StreamSegment& segment) {
  const SourceStream& source = timeline.get_config().source;
  const int other_index = 1 - segment.publisher_index;
  const Duration lead = source.get_feed_delay(other_index) - source.get_feed_delay(segment.publisher_index);
  const auto is_of_other_publisher = [&](const StreamSegment& each) {
    return each.is_published() && each.publisher_index == other_index;
  };
  const bool follows_later_copy =
      lead > 0s && source.get_encoder(1) == 0 &&
      std::ranges::any_of(timeline.find_numbered_segments(0, segment.segment), is_of_other_publisher);
  return segment.deadline + (follows_later_copy ? to_record_time(lead) : RecordTime{});
}

void check_played_contents(const RunTimeline& timeline, ViolationLog& violations) {
  SegmentNumber highest_number = 0;
  for (const StreamSegment& segment : timeline.get_segments()) {
    if (!segment.is_published()) continue;
    if (segment.segment <= highest_number) {
      violations.add_violation(Promise::kIntegrity, segment.publish_time,
                               fmt::format("later media was published as segment {}, which is not above segment {}",
                                           segment.segment, highest_number));
    }
    highest_number = std::max(highest_number, segment.segment);
  }

  const StreamSegment* previous = nullptr;
  for (const StreamSegment& segment : timeline.get_numbered_segments()) {
    if (previous != nullptr && previous->segment == segment.segment) {
      violations.add_violation(Promise::kIntegrity, segment.ingest_time,
                               fmt::format("two segments have the number {}", segment.segment));
    }
    previous = &segment;
  }

  for (const PlayedContentRecord& content : merge_contents(timeline.get_records().contents)) {
    const RecordTime first_time = to_record_time(content.earliest_play_time);
    const RecordTime last_time = to_record_time(content.latest_play_time);
    const StreamSegment* segment = timeline.find_numbered_segment(content.segment);
    if (segment == nullptr || !content.media ||
        (segment->is_published() && segment->media_sha256 != content.media_sha256)) {
      violations.add_violation(Promise::kIntegrity, first_time,
                               fmt::format("{} viewers played bytes as segment {} that are not consecutive bytes of "
                                           "the source, as published under that number",
                                           content.play_count, content.segment));
      continue;
    }
    if (!timeline.get_config().observes_servers) continue;
    if (first_time + timeline.get_tolerance() < segment->publish_time) {
      violations.add_violation(Promise::kReplication, first_time,
                               fmt::format("segment {} was played before it was published", content.segment));
    }
    // An empty end marker has no byte of the source that would date it.
    const RecordTime deadline = compute_live_edge_deadline(timeline, *segment);
    if (!segment->media.is_empty() && content.late_play_count == 0 && last_time > deadline + timeline.get_tolerance()) {
      violations.add_violation(Promise::kLiveEdge, last_time,
                               fmt::format("segment {} was played {} ms after the deadline of its true ingest time",
                                           content.segment, (last_time - deadline).count()));
    }
  }
}

int check_replication(const RunTimeline& timeline, ViolationLog& violations) {
  std::vector<SegmentHolders> holders = collect_holders(timeline);
  const int unobserved_count = timeline.get_config().unobserved_seeder_count;
  const RestorationProver prover(timeline);
  int unverified_count = 0;
  std::map<int, RecordTime> lag_end_times;
  for (std::size_t index = 0; index < holders.size(); ++index) {
    const StreamSegment& segment = timeline.get_numbered_segments()[index];
    if (!segment.is_published()) continue;
    std::optional<Violation> violation =
        find_early_publication(timeline, segment, holders[index].acknowledgment_count,
                               update_lagging_seeders(timeline, segment, holders[index].changes, lag_end_times));
    if (!violation) violation = find_holder_deficit(timeline, segment, holders[index].changes, prover);
    if (violation && unobserved_count > 0) {
      ++unverified_count;
    } else if (violation) {
      violations.add_violation(violation->promise, violation->time, violation->detail, violation->impossibility);
    }
  }
  return unverified_count;
}

}  // namespace braidcast
