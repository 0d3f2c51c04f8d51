#include "viewer/start_selector.h"

#include <algorithm>
#include <utility>

#include "fetch/reliable/reliable_selection.h"
#include "fetch/schedule/segment_selection.h"
#include "fetch/switch_backlog.h"
#include "viewer/rate_shares.h"

namespace braidcast {
namespace {

constexpr Duration kMaxInitialDuration = 3s;  // Of an awaited stream that is still fetched from its first segment.
// From a stream's first byte until every seeder has its first commit.
constexpr Duration kMaxFirstCommitDelay = 2s;
constexpr Duration kMaxStartupAge = 25s;           // Within the seeders' window.
constexpr Duration kMinBufferWithoutSurplus = 3s;  // What the default live delay leaves after a commit.
constexpr Duration kMaxStartDelay = 2s;            // A viewer that is still behind by then would not gain by waiting.
constexpr Duration kMaxStartDelayBeforeOmission = 3s;  // It then avoids a certain skip.
constexpr Duration kMaxFullPoolStartDelay = 10s;       // From the first Welcome. It includes a few retries.

// Whether no open sender has granted the requested rate, and their grants together do not carry the stream.
bool has_insufficient_grants(const FetchState& state) {
  DataRate total_rate;
  for (const auto& path : state.paths) {
    if (!path->is_open()) continue;
    if (!path->get_grant().is_partial()) return false;
    total_rate += path->get_grant().get_committed_rate();
  }
  return state.policy.grants && total_rate < state.subscription.profile.get_rate() * kMinAdmissionGrantRatio;
}

// Whether a viewer that has switched streams in a busy pool still lacks a segment before the newest published one.
// That segment has too little time left for a failover.
bool is_behind_after_switch(TimePoint now, const FetchState& state, SegmentNumber published_segment) {
  const auto is_cpu_limited = [](const auto& path) { return path->get_status().load.is_cpu_limited; };
  const auto is_lacking = [&](const Download& download) {
    return download.get_segment() < published_segment && now < download.deadline && !download.has_all_parts();
  };
  return state.subscription.follows_playback && std::ranges::any_of(state.paths, is_cpu_limited) &&
         std::ranges::any_of(state.subscription.downloads, is_lacking);
}

// The time since the publication of the newest commit of `welcome`, or 0 if that is unknown.
Duration compute_commit_age(const Welcome& welcome) {
  const std::optional<Commit>& commit = welcome.newest_commit;
  if (!commit || !is_plausible_reading(welcome.clock) || welcome.clock.epoch != commit->descriptor.epoch) return 0s;
  const StreamTime publish_time = commit->descriptor.ingest_time + commit->ingest_duration + commit->commit_delay;
  return std::max<Duration>(welcome.clock.time - publish_time, 0s);
}

}  // namespace

void StartSelector::add_welcome(TimePoint now, const Welcome& welcome) {
  const std::optional<Commit>& newest_commit = welcome.newest_commit;
  if (welcome_time_ == kNever) {
    const Duration commit_age = compute_commit_age(welcome);
    // A seeder that has just started, or that lacks the memory, does not carry a running stream either.
    const bool precedes_absence =
        newest_commit ? now - commit_age - newest_commit->get_end_position() + kMaxFirstCommitDelay < absence_time_
                      : absence_time_ == kNever;
    if (!precedes_absence) {
      welcome_time_ = waiting_time_ = absence_time_;
    } else if (newest_commit) {
      initial_commit_ = *newest_commit;
      initial_commit_age_ = commit_age;
    }
  }
  welcome_time_ = std::min(welcome_time_, now);
  if (newest_commit ? !newest_commit->flags.is_end_of_stream : published_.segment != 0) return;
  if (running_time_ == kNever) {
    if (welcome.has_open_stream) expired_epoch_ = std::max(expired_epoch_, welcome.clock.epoch);
    idle_time_ = now;
    idle_epoch_ = std::max(idle_epoch_, welcome.clock.epoch);
  }
  if (waiting_time_ != kNever) return;
  waiting_time_ = now;
  if (newest_commit) ended_timeline_ = newest_commit->descriptor.timeline;
}

void StartSelector::record_stream_absence(TimePoint now) {
  absence_time_ = std::min(absence_time_, now);
  if (running_time_ == kNever) idle_time_ = now;
}

void StartSelector::add_commit(TimePoint now, const Commit& commit) {
  if (commit.descriptor.segment <= published_.segment) return;
  published_ = commit.descriptor;
  history_ = commit.history;
  if (!commit.flags.is_end_of_stream) running_time_ = std::min(running_time_, now);
  keyframe_segment_.reset();
  keyframe_period_ = std::max(commit.group.segment_count, commit.group.previous_segment_count);
  if (keyframe_period_ > 1 && !commit.group.is_in_break())
    keyframe_segment_ = published_.segment - (commit.group.segment_count - 1);
  const bool is_initial_timeline = published_.timeline == initial_commit_.descriptor.timeline;
  const std::uint8_t pause_count =
      is_initial_timeline ? commit.history.pause_count - initial_commit_.history.pause_count : 1;
  resume_position_ = pause_count == 2 ? commit.history.previous_resume_position : commit.history.resume_position;
  // A commit names two pauses. After more, media may lie anywhere since the viewer joined.
  if (pause_count > 2) resume_position_ = std::min(commit.history.previous_resume_position, get_join_position());
  update_missed_end(commit);
}

// The first Welcome may be that of a seeder that has missed the end, so the end must follow the join position.
void StartSelector::update_missed_end(const Commit& commit) {
  const auto follows_join = [&](SegmentNumber timeline, Duration end_position) {
    return timeline == initial_commit_.descriptor.timeline ? end_position > get_join_position()
                                                           : timeline >= open_timeline_;
  };
  const SegmentDescriptor& descriptor = commit.descriptor;
  if (!commit.flags.is_end_of_stream && descriptor.timeline != initial_commit_.descriptor.timeline)
    open_timeline_ = std::min(open_timeline_, descriptor.timeline);
  // A standby may continue a stream after its end.
  if (missed_end_ >= descriptor.timeline) missed_end_.reset();
  if (missed_end_) return;
  if (follows_join(commit.history.ended_timeline, commit.history.ended_position)) {
    missed_end_ = descriptor.timeline - 1;
  } else if (commit.flags.is_end_of_stream && follows_join(descriptor.timeline, commit.get_end_position())) {
    missed_end_ = descriptor.segment;
  }
}

std::optional<StreamOrigin> StartSelector::find_awaited_origin(TimePoint now, const SegmentDescriptor& newest) const {
  const auto find_origin = [&](const SegmentDescriptor& later, Duration position) -> std::optional<StreamOrigin> {
    std::optional<Duration> offset = fetcher_.get_clock_offset(now, later.epoch);
    // A full pool may never give the viewer a sender.
    if (!offset && fetcher_.get_state().senders.empty()) offset = fetcher_.get_welcome_clock_offset(later.epoch);
    if (!offset || later.timeline == ended_timeline_) return std::nullopt;
    // A stall of the encoder makes `time` too late, possibly later than the first Welcome.
    if (later.timeline == initial_commit_.descriptor.timeline && position <= initial_commit_.descriptor.position)
      return std::nullopt;
    const TimePoint time{later.ingest_time.time_since_epoch() - *offset - (later.position - position)};
    const bool is_join = later.timeline == initial_commit_.descriptor.timeline && position == get_join_position();
    if (!is_join && time + kMaxFirstCommitDelay < waiting_time_ && time < welcome_time_) return std::nullopt;
    return StreamOrigin{later.timeline, position, time};
  };
  const std::optional<StreamOrigin> origin = find_origin(newest, 0s);
  return origin || resume_position_ == 0s ? origin : find_origin(published_, resume_position_);
}

// A publisher also names a stream that ended long ago, which restarted seeders do not know. So the stream must fit into
// the time without answers, and its epoch must not precede the wait. An epoch's number is about its Unix time.
std::optional<StreamOrigin> StartSelector::find_missed_origin(TimePoint now) const {
  const SegmentNumber timeline = history_.ended_timeline;
  const std::optional<Duration> offset = fetcher_.get_clock_offset(now, published_.epoch);
  if (!offset || timeline == 0 || timeline == ended_timeline_ || idle_time_ == kNever) return std::nullopt;
  const TimePoint next_origin_time{published_.ingest_time.time_since_epoch() - *offset - published_.position};
  const TimePoint epoch_time{Duration{static_cast<std::int64_t>(timeline)} - *offset};
  const TimePoint min_origin_time = idle_time_ - kMaxFirstCommitDelay;
  if (next_origin_time - history_.ended_position < min_origin_time ||
      (epoch_time < min_origin_time && timeline != idle_epoch_))
    return std::nullopt;
  return StreamOrigin{timeline, 0s, next_origin_time - history_.ended_position};
}

// As above, the number of that broadcast's last segment dates its epoch.
bool StartSelector::follows_missed_broadcast(const Commit& commit, TimePoint ingest_time) const {
  const SegmentNumber predecessor = commit.descriptor.previous_epoch_last_segment;
  if (commit.history.ended_timeline != 0 || predecessor >= commit.descriptor.timeline ||
      predecessor <= initial_commit_.descriptor.segment)
    return false;
  const Duration age =
      commit.descriptor.ingest_time.time_since_epoch() - Duration{static_cast<std::int64_t>(predecessor)};
  return (idle_epoch_ > expired_epoch_ && predecessor >= idle_epoch_) ||
         (age >= 0s && ingest_time - age + kMaxFirstCommitDelay >= welcome_time_);
}

std::optional<SegmentNumber> StartSelector::select_first_segment(TimePoint now, const SegmentDescriptor& newest,
                                                                 bool has_preroll) {
  const FetchState& state = fetcher_.get_state();
  if (state.senders.empty()) return std::nullopt;
  const Duration segment_duration = state.subscription.profile.get_segment_duration();
  const Duration transfer_duration = segment_duration * 3 / 4;
  const std::optional<StreamOrigin> origin = find_awaited_origin(now, newest);
  if (origin && origin->position > 0s && origin->position == published_.position) return published_.segment;
  if (origin && std::cmp_less(newest.segment - newest.epoch, kMaxInitialDuration / newest.target_duration)) {
    // Only a commit shows the stream's rate, but a short live delay leaves no time to wait for it. That commit
    // also shortens an automatic delay to what a download needs that has not waited.
    const TimePoint end_time = origin->ingest_time + segment_duration;
    const TimePoint first_deadline = schedule_.compute_deadline(origin->ingest_time);
    const bool can_wait = !adapts_live_delay_ &&
                          state.compute_round_count(std::max(now, end_time) + transfer_duration, first_deadline) >= 3 &&
                          (!state.has_reliable_senders || can_start_after_commit(state, first_deadline - end_time));
    return can_wait && published_.segment == 0 ? std::nullopt : std::optional(newest.epoch);
  }

  const std::optional<Duration> offset = fetcher_.get_clock_offset(now, published_.epoch);
  if (!offset) return std::nullopt;
  const TimePoint deadline = schedule_.compute_deadline(TimePoint{published_.ingest_time.time_since_epoch() - *offset});
  const int round_count = state.compute_round_count(now + transfer_duration, deadline);
  const auto find_oldest_segment = [&](Duration min_time_left) {
    if (has_preroll && keyframe_segment_) min_time_left -= segment_duration * (keyframe_period_ - 1);
    const Duration spare_time = std::clamp<Duration>(deadline - now - min_time_left, 0s, kMaxStartupAge);
    const SegmentNumber segment = published_.segment - std::min<SegmentNumber>(spare_time / segment_duration,
                                                                               published_.segment - published_.epoch);
    if (!keyframe_segment_) return segment;
    if (segment > *keyframe_segment_) return published_.segment;
    return segment + (*keyframe_segment_ - segment) % keyframe_period_;
  };
  if (round_count > 0 && !has_small_senders(state) &&
      (std::ranges::none_of(state.senders, &Path::is_near_capacity) || can_start_on_cpu_backlog(state))) {
    selection_time_ = now;
    if (!origin) fetcher_.set_latest_start_time(now + kMaxStartDelayBeforeOmission);
    // The fetcher leaves out those that it cannot complete.
    return find_oldest_segment(has_preroll ? 2 * state.rtt + segment_duration / 4 - segment_duration : state.rtt);
  }
  // Without spare capacity, a late segment would delay the next, which counts as a skip if it fails.
  if (round_count >= (has_small_senders(state) ? 4 : 3)) return find_oldest_segment(kMinBufferWithoutSurplus);
  if (state.compute_round_count(now + transfer_duration, deadline + segment_duration) >= 3 ||
      published_.segment > deferred_segment_) {
    return published_.segment + 1;
  }
  // With a short live delay, no moment is better than just after a commit.
  deferred_segment_ = published_.segment;
  return std::nullopt;
}

bool StartSelector::is_premature(TimePoint now) const {
  const FetchState& state = fetcher_.get_state();
  if (!fetcher_.is_playing() && has_insufficient_grants(state)) return true;
  // Grants that a full pool made late may complete the first segment, and leave too little time for the next.
  const auto is_near_cap = [](const auto& path) { return path->is_full() && !path->get_status().load.is_cpu_limited; };
  if (now - welcome_time_ < kMaxFullPoolStartDelay && state.paths.size() < kMinSenderCount &&
      std::ranges::any_of(state.paths, is_near_cap) && !can_start_playing(now, state))
    return true;
  const auto is_omitted = [&](const Download& download) {
    return download.is_abandoned && now < download.deadline && !download.has_all_parts();
  };
  return (state.can_defer_start(now) && std::ranges::any_of(state.subscription.downloads, is_omitted)) ||
         (now < selection_time_ + kMaxStartDelay &&
          (!can_start_playing(now, state) || is_behind_after_switch(now, state, published_.segment)));
}

}  // namespace braidcast
