#include "viewer/playout.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// A segment that completes late is played up to this long before its deadline: the time to decrypt and write it.
constexpr Duration kFinalGuard = 15ms;
// How long before the deadline of a playable segment an incomplete earlier one is skipped.
constexpr Duration kBlockedSegmentGuard = 50ms;
// Half of the longest supported round trip.
constexpr Duration kMaxClockGain = 150ms;
// How many times faster than real time a player is expected to read a burst.
constexpr int kMinReadSpeedFactor = 10;
// Jobs wait for one segment of a backlog, and move to the next before that one is due.
constexpr Duration kScheduledBacklogDuration = 2s;
constexpr Duration kMaxBacklogDuration = 30s;  // The error of a predicted number grows with the outage.
// A successor publishes at most this much again. More is from a split network.
constexpr Duration kMaxTakeoverOverlap = 2s;
// Above the offset between two feeds that count as simultaneous, and the error of a clock estimate.
constexpr Duration kMinEpochLead = 500ms;

// Preroll precedes the first playable segment, so it needs a multiple of the stream's rate. Senders that are short of
// CPU time do not provide that, and the segments after the preroll would miss their deadlines.
bool can_fetch_preroll(const FetchState& state) { return state.pool_delay == 0ms; }

// Whether `segment` is requested, and the next one's request cannot wait for its first packet. Each request would then
// follow the previous one by a round trip, so the viewer would fall further behind with every segment.
bool is_first_packet_too_late(TimePoint now, const FetchState& state, SegmentNumber segment) {
  const Download* download = find_download(state.subscription.downloads, segment);
  return download != nullptr && download->first_request_time <= now &&
         state.shortest_rtt > state.subscription.profile.get_segment_duration() * 3 / 4;
}

// Whether the first of `entries` is the number that a publisher leaves out at a gap of its input. Had the number before
// the open segment been published, every seeder would announce its commit.
bool is_unused_number(std::span<const TimelineEntry> entries, const SegmentDescriptor& newest) {
  if (entries.size() < 2 || entries[0].descriptor || entries[1].segment != entries[0].segment + 1) return false;
  const std::optional<Commit>& next_commit = entries[1].commit;
  return next_commit ? next_commit->previous_digest == 0 : entries[1].segment == newest.segment;
}

// How much earlier than the complete first of `entries` its continuation is due. A successor's feed may lead by more
// than the duration of a segment that was cut short.
Duration compute_continuation_lead(std::span<const TimelineEntry> entries) {
  const TimelineEntry& first = entries.front();
  const auto continuation = std::ranges::find_if(entries, [&](const TimelineEntry& entry) {
    return first.is_timed && entry.is_timed && entry.local_ingest_time < first.local_ingest_time &&
           first.is_complete() && entry.descriptor.value().timeline == first.descriptor.value().timeline &&
           entry.descriptor.value().position == first.commit.value().get_end_position();
  });
  return continuation == entries.end() ? 0s : first.local_ingest_time - continuation->local_ingest_time;
}

// How much earlier the first of `entries` must be released for a reader to take the later ones by their deadlines. An
// encoder that catches up gives many segments one deadline.
Duration compute_burst_lead(std::span<const TimelineEntry> entries) {
  const TimelineEntry& first = entries.front();
  Duration lead{};
  Duration read_duration{};
  for (const TimelineEntry& entry : entries) {
    if (entry.is_replaced || entry.epoch != first.epoch) break;
    if (!entry.is_timed || !entry.commit) continue;
    lead = std::max(lead, read_duration - (entry.local_ingest_time - first.local_ingest_time));
    read_duration += entry.commit->duration / kMinReadSpeedFactor;
  }
  return lead > 0s && first.is_complete() ? lead : 0s;
}

// Whether the publisher took more time after the ingest than it left until `deadline`, as in a takeover. Segments are
// published in order, so an earlier commit of the epoch also shows that.
bool is_published_late(const TimelineEntry& entry, const Subscription& subscription, TimePoint deadline) {
  const auto shows_delay = [&](const Commit& commit) {
    if (commit.descriptor.epoch != entry.epoch || commit.descriptor.segment > entry.segment) return false;
    const TimePoint commit_time =
        TimePoint{commit.descriptor.ingest_time.time_since_epoch() - entry.clock_offset.value()} +
        commit.ingest_duration + commit.commit_delay;
    return commit.commit_delay > std::max<Duration>(deadline - commit_time, 0s);
  };
  return entry.clock_offset &&
         (entry.commit ? shows_delay(*entry.commit) : std::ranges::any_of(subscription.recent_commits, shows_delay));
}

}  // namespace

void Playout::resume_from_cursor(const PlaybackCursor& cursor) {
  reporter_.resume_from_cursor(cursor);
  keyframe_gate_ = KeyframeGate::make_open_gate();
}

std::optional<Duration> Playout::measure_lead(const SegmentDescriptor& earlier, const SegmentDescriptor& later) const {
  if (earlier.timeline == later.timeline) return later.position - earlier.position;
  const std::optional<Duration> start = reporter_.locate_descriptor(earlier);
  const std::optional<Duration> end = reporter_.locate_descriptor(later);
  return start && end ? std::optional(*end - *start) : std::nullopt;
}

bool Playout::leads_newest_epoch(TimePoint now, const SegmentDescriptor& edge) const {
  const SegmentDescriptor& newest = timeline_.get_newest();
  if (edge.epoch >= newest.epoch) return false;
  const std::optional<Duration> lead = measure_lead(newest, edge);
  const std::optional<Duration> clock_offset = fetcher_.get_clock_offset(now, newest.epoch);
  if (!lead || !clock_offset) return false;
  const Duration age = now - TimePoint{newest.ingest_time.time_since_epoch() - *clock_offset};
  return *lead > age + kMinEpochLead && age < schedule_.get_live_delay();
}

void Playout::add_edge(TimePoint now, const SegmentDescriptor& edge) {
  // The viewer has left that side of a split. A report of its segment would discard the copy that is yet to come.
  if (leads_newest_epoch(now, edge) && timeline_.find_entry(edge.segment) == nullptr) return;
  reporter_.add_position(edge, edge.position);
  if (timeline_.add_descriptor(now, edge)) next_timeout_ = now;
  // The same Status may bring the first clock estimate of its epoch, by which the segment can be overdue.
  const TimelineEntry* entry = timeline_.find_entry(edge.segment);
  if (entry != nullptr && !entry->is_timed && fetcher_.get_clock_offset(now, edge.epoch)) next_timeout_ = now;
}

void Playout::add_descriptor(TimePoint now, const SegmentDescriptor& descriptor) {
  add_edge(now, descriptor);
  const TimelineEntry* entry = timeline_.find_entry(descriptor.segment);
  if (entry != nullptr && !entry->incomplete_parts.empty()) next_timeout_ = now;
  if (descriptor.segment <= received_segment_) return;
  received_segment_ = descriptor.segment;
  next_timeout_ = now;
}

void Playout::add_commit(TimePoint now, const Commit& commit) {
  add_descriptor(now, commit.descriptor);
  start_selector_.add_commit(now, commit);
  reporter_.add_commit(now, commit);
  const TimelineEntry* entry = timeline_.find_entry(commit.descriptor.segment);
  const bool was_complete = entry != nullptr && entry->is_complete();
  timeline_.add_commit(now, commit);
  if (delay_controller_) delay_controller_->add_commit(commit);
  if (!was_complete) record_completion(now, commit.descriptor.segment);
  if (commit.flags.is_end_of_stream && commit.descriptor.segment > announced_end_.last_segment) {
    announced_end_ = {commit.descriptor.timeline, commit.get_end_position(), commit.descriptor.segment};
    announced_end_time_ = now;
  }
  next_timeout_ = now;
}

void Playout::add_part(TimePoint now, const PartPointer& part) {
  TimelineEntry* entry = timeline_.find_entry(part->get_manifest().descriptor.segment);
  if (entry == nullptr || !entry->add_part(part)) return;
  record_completion(now, entry->segment);
  settled_.is_tried = false;
  if (releases_early_ || start_lead_.is_active() || entry->has_reused_parts ||
      now >= schedule_.compute_deadline(entry->local_ingest_time) - get_release_guard(now))
    next_timeout_ = now;
}

// The segments of a join are late for other reasons than the link.
void Playout::record_completion(TimePoint now, SegmentNumber segment) {
  if (!delay_controller_ || played_count_ == 0) return;
  if (const TimelineEntry* entry = timeline_.find_entry(segment);
      entry != nullptr && entry->is_timed && entry->is_complete())
    delay_controller_->record_completion(fetcher_.get_state(), now - entry->local_ingest_time);
}

void Playout::update_live_delay(TimePoint now) {
  if (const std::optional<Duration> live_delay = delay_controller_->update_delay(now, fetcher_.get_state())) {
    schedule_.set_live_delay(now, *live_delay);
    fetcher_.mark_automatic_delay();
    output_.emit_event(LiveDelayEvent{*live_delay});
  }
}

void Playout::process_timeouts(TimePoint now) {
  if (now < next_timeout_ && now >= settled_.get_timeout()) return try_settled_release(now);
  settled_ = {};
  if (delay_controller_) update_live_delay(now);
  if (timeline_.get_newest().segment != 0) reporter_.detect_pause(now);
  if (reporter_.is_resuming()) report_rest_of_recorded_stream(now);
  if (!timeline_.has_started()) start_timeline(now);
  if (!timeline_.has_started()) return;
  if (!reporter_.has_begun() && !reporter_.is_between_streams()) begin_awaited_stream(now);
  if (!can_fetch_preroll(fetcher_.get_state())) preroll_.expire_preroll(now);
  timeline_.update_entries(now);
  update_downloads(now);
  release_guard_.record_delay(now, std::max(now - release_time_, Duration{}));
  next_timeout_ = release_time_ = release_entries(now);
  if (now >= settled_.get_timeout()) try_settled_release(now);
}

void Playout::start_timeline(TimePoint now) {
  const SegmentDescriptor& newest = timeline_.get_newest();
  next_timeout_ = newest.segment == 0 ? kNever : now + kPollInterval;
  const bool has_preroll = releases_early_ && can_fetch_preroll(fetcher_.get_state());
  std::optional<SegmentNumber> first_segment = start_selector_.select_first_segment(now, newest, has_preroll);
  // A later start would pass over the end of the stream that a full pool has kept this viewer from playing.
  if (const std::optional<SegmentNumber> end = start_selector_.find_missed_end(); end && !outlives_stream_)
    first_segment = std::min(first_segment.value_or(*end), *end);
  // So would one after an outage that has lasted for all of an awaited stream.
  if (first_segment > announced_end_.last_segment && announced_end_.last_segment == newest.segment &&
      start_selector_.find_awaited_origin(now, newest))
    first_segment = announced_end_.last_segment;
  if (!first_segment || start_in_previous_epoch(now)) return;
  if (const auto origin = reporter_.is_resuming() ? std::nullopt : start_selector_.find_missed_origin(now)) {
    reporter_.begin_at_origin(*origin);
    return timeline_.start_timeline(now, std::min(*first_segment, newest.timeline - 1));
  }
  timeline_.start_timeline(now, *first_segment);
  if (has_preroll && !reporter_.is_resuming()) preroll_.start_preroll(now);
}

bool Playout::start_in_previous_epoch(TimePoint now) {
  const SegmentDescriptor& newest = timeline_.get_newest();
  const auto next = adopted_clock_offsets_.upper_bound(newest.previous_epoch_last_segment);
  if (next == adopted_clock_offsets_.begin()) return false;
  const auto [epoch, clock_offset] = *std::prev(next);
  const std::optional<Duration> offset = fetcher_.get_clock_offset(now, newest.epoch);
  if (!offset || epoch < newest.timeline || newest.previous_epoch_last_segment - epoch >= kMaxEpochGap) return false;
  const TimePoint deadline = schedule_.compute_deadline(TimePoint{newest.ingest_time.time_since_epoch() - *offset});
  const std::int64_t segment_count =
      (deadline - now) / newest.target_duration - static_cast<std::int64_t>(newest.segment - newest.epoch);
  if (segment_count <= 0) return false;
  timeline_.start_in_previous_epoch(now, epoch, clock_offset, segment_count);
  return true;
}

// The playout never reaches an end whose deadline preceded its start. All deadlines pass within a live delay.
void Playout::report_rest_of_recorded_stream(TimePoint now) {
  if (announced_end_.last_segment != timeline_.get_newest().segment ||
      now - announced_end_time_ < schedule_.get_live_delay())
    return;
  announced_end_time_ = kNever;
  reporter_.end_stream(announced_end_);
}

// A viewer that has joined a running stream plays its rest first. One that has joined after its end prefers the next.
void Playout::begin_awaited_stream(TimePoint now) {
  const std::optional<StreamOrigin> origin = start_selector_.find_awaited_origin(now, timeline_.get_newest());
  if (!origin) return;
  const auto is_due_before_origin = [&](const TimelineEntry& entry) {
    return entry.is_timed && entry.commit && !entry.is_replaced &&
           now < schedule_.compute_deadline(entry.local_ingest_time) &&
           std::pair(entry.commit->descriptor.timeline, entry.commit->descriptor.position) <
               std::pair(origin->timeline, origin->position);
  };
  if (const StreamEnd* end = timeline_.get_next_end(); end != nullptr && end->timeline < origin->timeline) {
    if (!start_selector_.has_ended_before_start(end->timeline)) return;
    timeline_.remove_next_end();
  } else if (std::ranges::any_of(timeline_.get_entries(), is_due_before_origin)) {
    return;
  }
  reporter_.begin_at_origin(*origin);
  start_lead_ = {};
  preroll_.finish_preroll();
}

void Playout::update_downloads(TimePoint now) {
  const StreamEnd* end = timeline_.get_next_end();
  const bool is_overdue = schedule_backlog(now);
  for (TimelineEntry& entry : timeline_.get_entries()) {
    if (entry.learn_time == kNever && is_overdue) continue;
    const TimePoint deadline =
        preroll_.extend_deadline(schedule_.compute_deadline(entry.local_ingest_time) - kFinalGuard);
    if (entry.is_replaced && !keeps_download(entry)) part_reuse_.cancel_download(now, entry);
    const bool is_in_next_stream = end != nullptr && entry.segment > end->last_segment;
    if (entry.is_replaced || deadline <= now || (!is_in_next_stream && reporter_.has_passed(entry))) continue;
    const std::span<const TimelineEntry> rest(&entry, std::to_address(timeline_.get_entries().end()));
    const bool is_unused = is_unused_number(rest, timeline_.get_newest()) && rest[1].commit;
    if (is_unused || (entry.learn_time == kNever && entry.segment == announced_end_.last_segment + 1)) {
      fetcher_.discard_segment(now, entry.segment);
      continue;
    }
    // A standing request for the next segment would compete with one that has yet to start.
    if (entry.learn_time == kNever && entry.segment > received_segment_ + 1 &&
        !is_first_packet_too_late(now, fetcher_.get_state(), entry.segment - 1))
      continue;
    part_reuse_.revoke_wrong_parts(now, entry);
    const bool is_new = !fetcher_.has_segment(entry.segment);
    fetcher_.schedule_segment(now, entry.segment, deadline, entry.local_ingest_time);
    for (const PartPointer& part : entry.parts) {
      if (is_new && part) fetcher_.supply_part(now, entry.segment, part);
    }
    part_reuse_.reuse_parts(now, entry);
  }
}

// A publisher that is cut off keeps numbering its input. Jobs that wait for those segments save a round trip when it
// returns. If its input has stopped instead, the next segment has its whole live delay, and senders announce it.
bool Playout::schedule_backlog(TimePoint now) {
  const SegmentNumber newest_segment = timeline_.get_newest().segment;
  const Duration duration = fetcher_.get_state().subscription.profile.get_segment_duration();
  const auto previous_segments = std::exchange(backlog_segments_, {});
  TimePoint ingest_time = timeline_.predict_next_ingest_time(now).value_or(now);
  const bool is_overdue = played_count_ > 0 && newest_segment != announced_end_.last_segment &&
                          ingest_time + 2 * duration < now && now < ingest_time + kMaxBacklogDuration;
  for (SegmentNumber segment = newest_segment + 1;
       is_overdue && ingest_time + duration < now &&
       std::ssize(backlog_segments_) * timeline_.get_newest().target_duration < kScheduledBacklogDuration;
       ++segment, ingest_time += duration) {
    const TimePoint deadline = schedule_.compute_deadline(ingest_time) - kFinalGuard;
    if (deadline > now) backlog_segments_.push_back(segment);
    if (deadline > now || fetcher_.has_segment(segment)) fetcher_.schedule_segment(now, segment, deadline, ingest_time);
  }
  for (const SegmentNumber segment : previous_segments) {
    if (std::ranges::count(backlog_segments_, segment) == 0 && timeline_.find_entry(segment) == nullptr)
      fetcher_.remove_segment(now, segment);
  }
  return is_overdue;
}

TimePoint Playout::release_entries(TimePoint now) {
  // Predictions and the clock estimate change without an event.
  const TimePoint refresh_time = now + 300ms;
  while (timeline_.has_reached_end() || timeline_.get_entries().front().learn_time != kNever) {
    if (timeline_.has_reached_end()) {
      end_stream();
      if (is_finished()) return kNever;
      continue;
    }
    if (const TimelineEntry& entry = timeline_.get_entries().front(); entry.segment == played_segment_) {
      const TimePoint time = schedule_.compute_deadline(entry.local_ingest_time) -
                             compute_release_lead(now, timeline_.get_stream_entries());
      if (now < time) return std::min(time, refresh_time);
      report_played_segment();
      timeline_.remove_first_entry(now);
      continue;
    }
    if (reporter_.is_between_streams())
      reporter_.begin_next_stream(timeline_.get_stream_entries(), timeline_.get_next_end());
    if (!reporter_.align_with_successor(timeline_.get_entries().front())) return now + kPollInterval;
    if (is_first_entry_duplicate(now)) {
      reporter_.record_omitted(timeline_.get_entries().front());
      timeline_.remove_first_entry(now);
      continue;
    }
    if (try_early_release(now)) continue;
    if (preroll_.is_active(now)) return now + kPollInterval;
    const TimelineEntry& entry = timeline_.get_entries().front();
    if (entry.is_timed && now >= reporter_.get_next_deadline()) reporter_.report_media_before(entry);
    TimePoint deadline = schedule_.compute_deadline(entry.local_ingest_time);
    // The estimate from the next segment's time is too late if the encoder or the publisher stalled in between.
    if (!entry.is_timed) deadline = std::min(deadline, reporter_.compute_report_time(timeline_.get_stream_entries()));
    if (!entry.is_complete()) deadline = std::min(deadline, compute_blocking_deadline(now));
    const TimePoint release_time = deadline - compute_release_lead(now, timeline_.get_stream_entries());
    if (now < release_time) {
      settled_ = {deadline - ReleaseGuard::compute_settled_duration(deadline - entry.local_ingest_time), release_time};
      return std::min({release_time, refresh_time, compute_lead_timeout(now)});
    }
    if (now >= deadline - kFinalGuard) {
      if (const TimePoint time = reporter_.compute_estimate_time(timeline_.get_stream_entries()) - kFinalGuard;
          now < time)
        return std::min(time, refresh_time);
      skip_first_entry(now, find_skip_reason());
    } else if (entry.is_timed && entry.is_complete()) {
      if (!fetcher_.get_clock().is_confirmed_since(clock_check_time_)) return now + kPollInterval;
      play_first_entry(now);
    } else {
      return deadline - kFinalGuard;
    }
  }
  return std::min(refresh_time, reporter_.report_unreplaced_media(now, timeline_.get_entries().front()));
}

Duration Playout::compute_release_lead(TimePoint now, std::span<const TimelineEntry> entries) const {
  // A player with its own clock presents a segment somewhat before its deadline, and its decoder reads ahead. It also
  // needs the previous segment's last audio, which multiplexers send up to 0.4 s after its video.
  const Duration audio_lead =
      ReleaseGuard::compute_settled_duration(schedule_.get_live_delay()) - ReleaseGuard::kMinDuration;
  const Duration player_lead =
      releases_early_ && played_count_ > 0 ? std::max(ReleaseGuard::kMinDuration, audio_lead) : 0s;
  return get_release_guard(now) + player_lead +
         std::max(compute_continuation_lead(entries),
                  std::min(compute_burst_lead(entries), schedule_.get_live_delay() / 2));
}

// Entries leave in order, and those of a burst share a deadline.
TimePoint Playout::compute_blocking_deadline(TimePoint now) const {
  const std::span<const TimelineEntry> entries = timeline_.get_stream_entries();
  const std::span<const TimelineEntry> later = entries.subspan(1);
  if (is_unused_number(entries, timeline_.get_newest()) && later.front().is_timed && later.front().is_complete())
    return schedule_.compute_deadline(later.front().local_ingest_time) - compute_release_lead(now, later);
  const auto playable = std::ranges::find_if(later, [&](const TimelineEntry& entry) {
    return entry.epoch == entries.front().epoch && entry.is_timed && !entry.is_replaced && entry.is_complete() &&
           entry.commit.value().flags.starts_with_keyframe;
  });
  return playable == later.end() ? kNever
                                 : schedule_.compute_deadline(playable->local_ingest_time) - kBlockedSegmentGuard;
}

void Playout::end_stream() {
  const StreamEnd end = *timeline_.get_next_end();
  // It has joined too late for any of that stream, so it waits for the next.
  if (!outlives_stream_ && !reporter_.has_begun() && start_selector_.has_ended_before_start(end.timeline)) {
    if (reporter_.is_resuming()) reporter_.end_stream(end);
    return timeline_.remove_next_end();
  }
  const bool is_new_end = reporter_.end_stream(end);
  if (!outlives_stream_) return;
  timeline_.remove_next_end();
  if (is_new_end) output_.emit_event(StreamEndedEvent{});
}

// The first segment sets the player's clock, so each later one that needs its whole deadline would stall the player by
// the excess of that guard, and by what the clock estimate has gained since. For a viewer that joins within the stream,
// a miss only delays the start.
Duration Playout::get_release_guard(TimePoint now) const {
  const bool is_joining = played_count_ == 0 && (!reporter_.has_begun() || get_skipped_count() > 0);
  if (!is_joining) return std::max(release_guard_.get_duration(), start_lead_.get_min_guard());
  const Duration clock_error = fetcher_.get_clock().estimate_offset_error(now, timeline_.get_newest().epoch);
  const Duration clock_gain = std::clamp(clock_error, kFinalGuard, kMaxClockGain) - kFinalGuard;
  return std::min(release_guard_.get_duration() - clock_gain, ReleaseGuard::kMinDuration);
}

// A viewer that has followed the lower epoch for seconds of a split has senders on that side. When the split
// heals, they still hold its segments, and the new copy of a part would start from its first packet.
bool Playout::keeps_download(const TimelineEntry& entry) const {
  return entry.commit &&
         entry.segment > timeline_.get_newest().previous_epoch_last_segment +
                             kMaxTakeoverOverlap / entry.commit->descriptor.target_duration &&
         entry.epoch != timeline_.get_newest().epoch && fetcher_.has_segment(entry.segment);
}

bool Playout::is_first_entry_duplicate(TimePoint now) {
  const std::span<const TimelineEntry> entries = timeline_.get_stream_entries();
  const TimelineEntry& first = entries.front();
  // Another publisher has marked the same end again.
  if (reporter_.is_between_streams() && first.commit && first.commit->media_size == 0) return true;
  if (reporter_.has_passed(first)) return true;
  if (!reporter_.is_first_entry_redundant(entries)) return false;
  const auto has_same_start = [&](const Commit& other) {
    return measure_lead(first.commit.value().descriptor, other.descriptor) == 0s;
  };
  // Of two copies it plays the one that it has, unless the first was cut short by the loss of a feed. What follows an
  // empty end marker has its position too, but is no copy.
  const auto extends_first = [&](const TimelineEntry& other) {
    const Commit& commit = first.commit.value();
    return other.commit && has_same_start(*other.commit) && other.commit->media_size > commit.media_size &&
           !other.commit->continues_segment(commit);
  };
  // Entries leave in the order of their numbers, so the first would block one that is due before it.
  const auto precedes_first = [&](const TimelineEntry& other) {
    return other.descriptor && other.descriptor->timeline == first.descriptor.value().timeline &&
           other.descriptor->position < first.descriptor.value().position && !reporter_.has_passed(other);
  };
  const auto is_complete_copy = [&](const TimelineEntry& other) {
    return other.is_complete() && has_same_start(other.commit.value());
  };
  const bool may_complete = keeps_download(first) && std::ranges::none_of(entries, is_complete_copy) &&
                            now < schedule_.compute_deadline(first.local_ingest_time) - kFinalGuard;
  return !first.is_timed || !(first.is_complete() || may_complete) || std::ranges::any_of(entries, extends_first) ||
         std::ranges::any_of(entries, precedes_first);
}

SkipReason Playout::find_skip_reason() const {
  const std::span<const TimelineEntry> entries = timeline_.get_stream_entries();
  if (is_unused_number(entries, timeline_.get_newest())) return SkipReason::kUnpublished;
  const TimelineEntry& entry = entries.front();
  if (is_published_late(entry, fetcher_.get_state().subscription, schedule_.compute_deadline(entry.local_ingest_time)))
    return SkipReason::kUnpublished;
  const Download* download = fetcher_.find_segment(entry.segment);
  if (entry.is_complete() || (download == nullptr && !entry.is_replaced)) return SkipReason::kLate;
  if (download != nullptr && download->is_abandoned) return download->abandonment_reason;
  return entry.commit ? SkipReason::kIncomplete : SkipReason::kUnpublished;
}

void Playout::play_first_entry(TimePoint now) {
  TimelineEntry& entry = timeline_.get_entries().front();
  const Commit& commit = entry.commit.value();
  if (reporter_.may_repeat_media(entry)) return skip_first_entry(now, SkipReason::kPossibleRepeat);
  if (!reporter_.is_contiguous(entry) && !preroll_.is_continued_by(commit)) keyframe_gate_.record_break();
  if (!keyframe_gate_.can_play(commit.flags)) return skip_first_entry(now, SkipReason::kNoKeyframe);
  if (reporter_.overlaps_report(entry) || (!reporter_.has_begun() && start_selector_.is_premature(now)))
    return skip_first_entry(now, SkipReason::kLate);
  emit_first_entry(now);
  report_played_segment();
  timeline_.remove_first_entry(now);
}

void Playout::emit_first_entry(TimePoint now) {
  const TimelineEntry& entry = timeline_.get_entries().front();
  const Commit& commit = entry.commit.value();
  const bool follows_gap = played_count_ > 0 ? !reporter_.is_contiguous(entry) || reporter_.is_between_streams()
                                             : preroll_.has_gap_before(commit);
  preroll_.finish_preroll();
  if (!std::exchange(is_input_unverified_, commit.flags.is_unverified) && is_input_unverified_) {
    output_.emit_event(
        LogEvent{LogEvent::Level::kWarning,
                 "the publisher's input is unverified, as plain UDP is: media that it lost may have no report"});
  }
  reporter_.record_played(
      entry, played_count_ == 0 && start_selector_.follows_missed_broadcast(commit, entry.local_ingest_time));
  keyframe_gate_.record_played(commit.flags);
  playout_delay_ = now + settled_lead_ - entry.local_ingest_time;
  const TimePoint deadline = schedule_.compute_deadline(entry.local_ingest_time);
  start_lead_.record_release(now, deadline);
  output_.emit_event(PlayedEvent{{commit, entry.parts}, follows_gap, deadline, false, entry.local_ingest_time});
  ++played_count_;
  played_clock_offsets_[entry.epoch] = entry.clock_offset.value();
  if (played_clock_offsets_.size() > 2) played_clock_offsets_.erase(played_clock_offsets_.begin());
  played_segment_ = entry.segment;
  has_unreported_play_ = true;
}

void Playout::report_played_segment() {
  if (std::exchange(has_unreported_play_, false)) fetcher_.report_segment(true);
}

void Playout::skip_first_entry(TimePoint now, SkipReason reason) {
  if (delay_controller_ && played_count_ > 0 && !timeline_.get_entries().front().is_complete())
    delay_controller_->record_miss(timeline_.get_newest().target_duration);
  reporter_.report_first_entry(timeline_.get_stream_entries(), timeline_.get_next_end(), reason);
  timeline_.remove_first_entry(now);
}

}  // namespace braidcast
