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
  }
  violations.add_log(other.violations);
  for (const auto& [segment, media] : other.announced_media) add_announced_media(segment, media);
}

// The commits are not verified, so one with a keyframe replaces a copy without.
void RunRecords::add_announced_media(SegmentNumber segment, const MediaRange& media) {
  if (media.is_keyframe || !announced_media.contains(segment)) announced_media[segment] = media;
}

}  // namespace braidcast
