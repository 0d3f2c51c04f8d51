#include "testbed/check/records.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace braidcast {
namespace {

template <typename Element>
void append_elements(std::vector<Element>& destination, std::vector<Element>& source) {
  destination.insert(destination.end(), std::make_move_iterator(source.begin()), std::make_move_iterator(source.end()));
}

void insert_example(std::vector<Violation>& examples, Violation violation) {
  const Promise promise = violation.promise;
  const auto has_same_promise = [promise](const Violation& example) { return example.promise == promise; };
  const auto position = std::ranges::upper_bound(examples, violation);
  examples.insert(position, std::move(violation));
  if (std::cmp_greater(std::ranges::count_if(examples, has_same_promise), ViolationLog::kMaxExampleCount)) {
    examples.erase(std::prev(std::find_if(examples.rbegin(), examples.rend(), has_same_promise).base()));
  }
}

}  // namespace

void ViolationLog::add_violation(Promise promise, RecordTime time, std::string detail, std::string impossibility) {
  ++counts.at(static_cast<std::size_t>(promise));
  impossible_counts.at(static_cast<std::size_t>(promise)) += !impossibility.empty();
  insert_example(examples, {time, promise, std::move(detail), std::move(impossibility)});
}

void ViolationLog::add_log(const ViolationLog& other) {
  for (std::size_t index = 0; index < counts.size(); ++index) {
    counts[index] += other.counts[index];
    impossible_counts[index] += other.impossible_counts[index];
  }
  for (const Violation& example : other.examples) insert_example(examples, example);
}

void RunRecords::add_records(RunRecords other) {
  append_elements(publishers, other.publishers);
  append_elements(seeders, other.seeders);
  append_elements(viewers, other.viewers);
  append_elements(faults, other.faults);
  append_elements(contents, other.contents);
  for (const auto& [group_index, other_totals] : other.group_totals) {
    GroupTotals& totals = group_totals[group_index];
    totals.played_bytes += other_totals.played_bytes;
    totals.offered_bytes += other_totals.offered_bytes;
    for (const auto& [senders, count] : other_totals.active_sender_counts)
      totals.active_sender_counts[senders] += count;
    for (const auto& [delay_ms, count] : other_totals.live_delay_counts) totals.live_delay_counts[delay_ms] += count;
  }
  violations.add_log(other.violations);
  for (const auto& [segment, media] : other.announced_media) add_announced_media(segment, media);
}

// The commits are not verified, so one with a keyframe replaces a copy without.
void RunRecords::add_announced_media(SegmentNumber segment, const MediaRange& media) {
  if (media.is_keyframe || !announced_media.contains(segment)) announced_media[segment] = media;
}

std::vector<RunRecords> split_by_stream(RunRecords records, std::size_t stream_count) {
  std::vector<RunRecords> streams(stream_count);
  for (PublisherRecord& publisher : records.publishers)
    streams.at(publisher.stream_index).publishers.push_back(std::move(publisher));
  for (ViewerRecord& viewer : records.viewers)
    streams.at(viewer.profile.stream_index).viewers.push_back(std::move(viewer));
  for (const PlayedContentRecord& content : records.contents)
    streams.at(content.stream_index).contents.push_back(content);
  for (SeederRecord& seeder : records.seeders) {
    const std::vector<HoldingRecord> holdings = std::exchange(seeder.holdings, {});
    for (RunRecords& stream : streams) stream.seeders.push_back(seeder);
    for (const HoldingRecord& holding : holdings)
      streams.at(holding.stream_index).seeders.back().holdings.push_back(holding);
  }
  for (std::size_t index = 0; index < stream_count; ++index) {
    std::ranges::copy_if(records.faults, std::back_inserter(streams[index].faults), [&](const FaultRecord& fault) {
      return fault.role != NodeRole::kPublisher || std::cmp_equal(fault.stream_index, index);
    });
    streams[index].group_totals = records.group_totals;
  }
  streams.front().announced_media = std::move(records.announced_media);
  return streams;
}

Duration ViewerRecord::find_live_delay(TrueTime ingest_time, Duration default_delay) const {
  const auto later = std::ranges::upper_bound(live_delays, ingest_time, {}, &LiveDelayRecord::time);
  return later == live_delays.begin() ? default_delay : std::min(std::prev(later)->live_delay, default_delay);
}

}  // namespace braidcast
