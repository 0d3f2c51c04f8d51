#include "testbed/check/break_analysis.h"

#include <fmt/core.h>

#include <utility>

namespace braidcast {
namespace {

// These restate the promises, so that a change of the product's constants cannot weaken the check.
constexpr Duration kPromisedDatingError = 750ms;
constexpr Duration kPromisedCopyLag = 12s;
// The input that a standby needs before a takeover: a published segment, and the lag that it must rule out on both
// sides.
constexpr Duration kLockDuration = 4s;
constexpr Duration kLateCopyLockDuration = 2 * kPromisedCopyLag + kLockDuration;

MediaRange widen_range(MediaRange range, Duration margin) {
  range.start_time -= margin;
  range.end_time += margin;
  return range;
}

bool overlaps_period(const MediaRange& range, const EncoderPeriod& period) {
  return range.start_time <= period.get_end_time() && period.start_time <= range.end_time;
}

int count_input_holes(const PublisherRecord& process, const MediaRange& range) {
  int count = 0;
  for (std::size_t index = 1; index < process.input_ranges.size(); ++index) {
    count += process.input_ranges[index - 1].end_time <= range.end_time &&
             range.start_time <= process.input_ranges[index].start_time;
  }
  return count;
}

const StreamSegment* find_predecessor(const RunTimeline& timeline, const StreamSegment& first) {
  const StreamSegment* latest = nullptr;
  for (const StreamSegment& segment : timeline.find_numbered_segments(0, first.segment)) {
    if (segment.publish_time <= first.number_time && !segment.media.is_empty() &&
        (latest == nullptr || segment.media.end_time >= latest->media.end_time)) {
      latest = &segment;
    }
  }
  return latest;
}

}  // namespace

BreakAnalysis::BreakAnalysis(const RunTimeline& timeline)
    : timeline_(timeline),
      source_(timeline.get_config().source),
      undeclared_lag_(source_.get_encoder(1) == 0 && !timeline.get_config().declares_feed_delays
                          ? abs(source_.get_feed_delay(1) - source_.get_feed_delay(0))
                          : 0s) {
  for (const PublisherRecord& process : timeline.get_records().publishers) {
    SegmentNumber last_epoch = 0;
    for (const NumberedSegmentRecord& record : process.segments) {
      if (record.publish_time == kNoRecordTime || record.media.is_empty()) continue;
      if (std::exchange(last_epoch, record.epoch) == record.epoch) continue;
      const StreamSegment* first = timeline.find_numbered_segment(record.segment);
      Epoch& epoch = epochs_.emplace_back(Epoch{&process, first, find_predecessor(timeline, *first)});
      epoch.follows_pool_restart =
          epoch.predecessor != nullptr &&
          std::ranges::none_of(timeline.get_records().seeders, [&](const SeederRecord& seeder) {
            return seeder.start_time <= epoch.predecessor->publish_time && seeder.end_time >= first->number_time;
          });
      epoch.knows_lag = can_know_lag(epoch);
      epoch.is_provable = can_prove_continuity(epoch);
    }
  }
}

bool BreakAnalysis::can_know_lag(const Epoch& epoch) const {
  if (epoch.predecessor == nullptr ||
      source_.get_encoder(epoch.process->index) != static_cast<int>(epoch.predecessor->media.encoder))
    return false;
  // Independent encoders declare no delay.
  if (timeline_.get_config().declares_feed_delays && source_.get_encoder(1) == 0) return true;
  if (source_.get_transport() == FeedTransport::kSrt) return false;
  return epoch.process->index == epoch.predecessor->publisher_index ||
         (source_.get_transport() == FeedTransport::kRtp && !epoch.follows_pool_restart &&
          has_input_before(epoch, kLockDuration));
}

bool BreakAnalysis::can_prove_continuity(const Epoch& epoch) const {
  if (source_.is_file()) return epoch.predecessor != nullptr && !epoch.follows_pool_restart;
  if (epoch.predecessor == nullptr || undeclared_lag_ > kPromisedCopyLag) return false;
  if (epoch.follows_pool_restart && !timeline_.get_config().keeps_publisher_state) return false;
  const Duration duration =
      undeclared_lag_ < kPromisedDatingError || epoch.knows_lag ? kLockDuration : kLateCopyLockDuration;
  const MediaTime end_time = epoch.predecessor->media.end_time;
  // With a known lag, only a loop that repeats within the dating error hides the iteration.
  const auto is_short_loop = [](const EncoderPeriod& period) {
    return period.loop_duration > 0s && period.loop_duration <= 2 * kPromisedDatingError + kGapTolerance;
  };
  if (epoch.knows_lag && !epoch.follows_pool_restart && std::ranges::none_of(source_.get_periods(), is_short_loop))
    return has_input_before(epoch, duration);
  return !source_.overlaps_loop(
             {end_time - duration - kPromisedCopyLag, end_time + kPromisedCopyLag, epoch.predecessor->media.encoder}) &&
         source_.get_encoder(epoch.process->index) == static_cast<int>(epoch.predecessor->media.encoder) &&
         has_input_before(epoch, duration);
}

bool BreakAnalysis::has_input_before(const Epoch& epoch, Duration duration) {
  const MediaTime end_time = epoch.predecessor->media.end_time;
  return std::ranges::any_of(epoch.process->input_ranges, [&](const MediaRange& input) {
    return input.start_time <= end_time - duration && input.end_time > end_time;
  });
}

bool BreakAnalysis::may_report_early_takeover(const Epoch& epoch, const MediaRange& range) const {
  if (epoch.predecessor == nullptr || epoch.is_provable || epoch.knows_lag) return false;
  const MediaTime time = epoch.first->media.start_time;
  const EncoderPeriod* loop = source_.find_period(EncoderAction::kLoop, std::chrono::floor<Duration>(time));
  // The commit that shows the loop follows the opening of the next segment.
  return loop != nullptr && !has_input_before(epoch, kPromisedCopyLag + kLockDuration) && range.end_time > time &&
         range.start_time <= time + loop->loop_duration + 3 * source_.get_segment_duration();
}

// SuccessionTest compares the two histories of each case.
std::string BreakAnalysis::find_ambiguity(const MediaRange& previous, const MediaRange& next) const {
  if (undeclared_lag_ > kPromisedCopyLag) {
    return fmt::format("a copy with an undeclared delay of {} ms equals a clip that is sent again",
                       undeclared_lag_ / 1ms);
  }
  const EncoderPeriod* loop =
      source_.find_period(EncoderAction::kLoop, std::chrono::floor<Duration>(previous.end_time - 1ns));
  if (loop == nullptr || previous.end_time > loop->start_time + loop->loop_duration ||
      undeclared_lag_ <= kPromisedDatingError || next.start_time < previous.end_time ||
      (undeclared_lag_ + kPromisedDatingError) % loop->loop_duration > 2 * kPromisedDatingError)
    return {};
  return "in a loop's first iteration, a copy that is whole iterations early equals a feed that does not loop";
}

BreakAllowance BreakAnalysis::compute_allowance(const StreamSegment& previous, const StreamSegment& next) const {
  // In a split network, the two descend from media that precedes both.
  MediaRange range{std::min(previous.media.end_time, next.media.start_time),
                   std::max(previous.media.end_time, next.media.start_time)};
  const auto is_between = [&](const Epoch& epoch) {
    return previous.epoch < epoch.first->epoch && epoch.first->epoch <= next.epoch;
  };
  bool is_other_branch = false;
  for (const Epoch& epoch : epochs_) {
    if (!is_between(epoch)) continue;
    is_other_branch |= epoch.predecessor != nullptr && epoch.predecessor->epoch < previous.epoch;
    range.start_time = std::min({range.start_time, epoch.first->media.start_time,
                                 epoch.predecessor != nullptr ? epoch.predecessor->media.end_time : 0ns});
  }

  int unproven_count = 0;
  int hole_count = 0;
  bool has_pool_restarted = false;
  bool are_lags_known = !is_other_branch;
  for (const Epoch& epoch : epochs_) {
    if (!is_between(epoch) && epoch.first->epoch != previous.epoch) continue;
    hole_count += count_input_holes(*epoch.process, range);
    unproven_count += !epoch.is_provable &&
                      (is_between(epoch) || is_other_branch || epoch.first->media.start_time > range.start_time);
    has_pool_restarted |= is_between(epoch) && epoch.follows_pool_restart;
    are_lags_known &= epoch.knows_lag || (!is_between(epoch) && epoch.first->media.start_time <= range.start_time);
  }

  BreakAllowance allowance;
  const MediaRange vicinity = widen_range(range, source_.get_segment_duration());
  bool has_irregular_timestamps = false;
  for (const EncoderPeriod& period : source_.get_periods()) {
    // A copy that is this late or early is within the period, and a successor needs as long again to rule out a loop.
    const MediaRange reach{range.start_time - kLateCopyLockDuration, range.end_time + source_.get_segment_duration()};
    has_irregular_timestamps |= period.action != EncoderAction::kStall && overlaps_period(reach, period);
    if (!overlaps_period(vicinity, period)) continue;
    allowance.permits_estimate = unproven_count > 0;
    if (period.action == EncoderAction::kStall) allowance.stall_duration += period.duration;
  }
  allowance.permits_break = unproven_count + hole_count > 0 || allowance.stall_duration > 0s;
  allowance.max_width =
      2 * kGapTolerance + 2 * kPromisedDatingError * (unproven_count + hole_count) + allowance.stall_duration;
  if (std::ranges::any_of(epochs_, [&](const Epoch& epoch) { return may_report_early_takeover(epoch, range); })) {
    allowance.permits_break = true;
    allowance.max_width += kPromisedCopyLag + kPromisedDatingError;
  }
  if (unproven_count == 0) return allowance;
  allowance.permits_new_broadcast =
      source_.is_file() && has_pool_restarted && !timeline_.get_config().keeps_publisher_state;
  // Only regular timestamps that agree with the clocks rule out a copy with any permitted lag, in either direction.
  const bool has_other_encoder = source_.get_encoder(1) != 0;
  const bool is_lag_unknown = !are_lags_known && (!timeline_.get_config().declares_feed_delays || has_other_encoder) &&
                              (has_irregular_timestamps || allowance.stall_duration > 0s ||
                               undeclared_lag_ > kPromisedDatingError || has_other_encoder);
  // With declared delays, a match beyond the dating error may still be a copy or a loop that has yet to repeat.
  const int lag_count = is_lag_unknown ? 2 : static_cast<int>(allowance.permits_estimate);
  allowance.max_width += unproven_count * (undeclared_lag_ + (kPromisedCopyLag + kPromisedDatingError) * lag_count);
  // Without any server's state, a viewer cannot rule out that the stream ended and another began.
  if (has_pool_restarted) allowance.max_width += range.get_duration() + kPromisedCopyLag;
  if (previous.publisher_index != next.publisher_index || unproven_count > 1)
    allowance.ambiguity = find_ambiguity(previous.media, next.media);
  return allowance;
}

std::vector<const StreamSegment*> BreakAnalysis::list_inexact_takeovers() const {
  std::vector<const StreamSegment*> segments;
  for (const Epoch& epoch : epochs_) {
    if (!epoch.is_provable) continue;
    // Its first segments may have been lost to a later fault.
    const StreamSegment* start = timeline_.find_numbered_segments(epoch.first->epoch, UINT64_MAX).data();
    const MediaTime end_time = epoch.predecessor->media.end_time;
    const Duration age = start->number_time - source_.compute_arrival_time(epoch.process->index, end_time);
    if (start == epoch.first && start->media.start_time > end_time && age < timeline_.get_config().live_delay * 3 / 5)
      segments.push_back(start);
  }
  return segments;
}

}  // namespace braidcast
