#include "publisher/succession.h"

#include <algorithm>

#include "publisher/late_copy.h"
#include "publisher/remuxed_copy.h"

namespace braidcast {
namespace {

using Record = StreamTracker::Record;

// Viewers report a change of encoder, and do not take its first segment for a copy of the predecessor's open one.
constexpr Duration kMinSwitchGap = 1ms;
// With the default live delay, viewers play the last segment after this time.
constexpr Duration kMaxEndWithdrawalDelay = 3s;
// An input that begins this shortly before an end is too late to continue that stream, so all of it is the next one.
constexpr Duration kMaxStartOverlap = 1s;

// Whether the run of a live `commit` is shorter than the longest lag. Its regular timestamps then say nothing about the
// media that a late copy has.
bool is_run_short(const Commit& commit) {
  return commit.file_fingerprint == 0 && commit.end_timestamp != 0 &&
         commit.descriptor.segment - commit.run <
             static_cast<SegmentNumber>(kUnknownLag.max / commit.descriptor.target_duration);
}

// Returns the commit of `record`, flagged as irregular if the input has a jump that its publisher may have missed.
Commit add_input_irregularity(const InputBuffer& buffer, const Record& record) {
  Commit commit = record.commit;
  // Timestamps that stop hide a late copy, but are no sign that a match is in another iteration.
  const auto is_irregular = [&](const InputSegment& each) {
    return each.has_timestamp_jump && (!record.lock || each.end_timestamp != 0);
  };
  commit.flags.has_irregular_timestamps |=
      is_run_short(commit) && !record.is_proven() && std::ranges::any_of(buffer.get_segments(), is_irregular);
  return commit;
}

class Planner {
 public:
  Planner(const SuccessionContext& context, const Predecessor& predecessor, const Record& record)
      : context_(context), predecessor_(predecessor), record_(record) {}

  [[nodiscard]] std::optional<Succession> plan_succession() const {
    const bool is_concurrent = context_.tracker.is_concurrent(commit_);
    // Viewers measure the gap after a commit that no seeder can date.
    if (commit_.flags.is_end_of_stream || is_other_broadcast(context_.config.broadcast_id, commit_) || !is_dated()) {
      const std::optional<bool> is_related = is_concurrent ? may_be_copy() : false;
      if (!is_related) return std::nullopt;
      if (!*is_related) return plan_new_timeline();
    }
    if (!is_very_late_copy_) return std::nullopt;
    const bool is_evicted = record_.is_locked() && record_.get_end_offset() < buffer_.get_begin_offset();
    std::optional<Succession> plan =
        record_.is_locked() && !is_evicted && !is_iteration_unknown() ? plan_next_byte() : plan_break();
    if (commit_.flags.is_end_of_stream) {
      // The feed itself continues, so it withdraws an end that few viewers have reached.
      const bool withdraws_end =
          plan && plan->junction != Junction::kBreak && context_.now < get_end_time() + kMaxEndWithdrawalDelay;
      return plan && !withdraws_end ? Succession{plan->offset} : plan;
    }
    if (plan || !buffer_.has_ended()) return plan;
    const InputSegment& last = buffer_.get_segments().back();
    // What it has omitted as a possible repeat may have been the end of the stream.
    const Duration interval = measure_interval(last) + last.duration;
    if (Duration rest = interval - estimate_loop_lag(last);
        (is_iteration_unknown() || (may_hide_late_copy() && !is_lock_latest())) && rest > kCutTolerance) {
      // Without a sign of a loop, a match gives the best estimate.
      if (record_.location && !is_looping_) rest = measure_step(last).value_or(rest - last.duration) + last.duration;
      return Succession{buffer_.get_end_offset(), rest > kCutTolerance ? Junction::kBreak : Junction::kNextByte,
                        Gap{rest > kCutTolerance ? rest : 0s, 0s, interval - kUnknownLag.min}};
    }
    const bool has_end =
        record_.location || (measure_step(last) > -last.duration - kCutTolerance && is_step_plausible(last));
    return Succession{buffer_.get_end_offset(), Junction::kSameRun, kNoGap, 0s, !has_end};
  }

  // The input may be too short to show the predecessor's loop, or its encoder may have restarted in the gap.
  [[nodiscard]] bool is_junction_irregular(InputOffset offset) const {
    const InputSegment& segment = buffer_.get_segment_at(offset);
    const std::optional<Duration> step = measure_step(segment);
    const bool has_jumped = !step || abs(measure_interval(segment) - *step) > kDatingTolerance;
    return !commit_.flags.is_end_of_stream &&
           (commit_.flags.has_irregular_timestamps ||
            (commit_.end_timestamp != 0 && has_jumped && !covers_predecessor(segment)));
  }

 private:
  [[nodiscard]] bool is_dated() const {
    return predecessor_.ingest_time || record_.is_proven() || record_.is_lag_measured;
  }
  [[nodiscard]] bool has_matched_epoch() const {
    return context_.tracker.find_record([&](const Record& each) {
      return each.commit.descriptor.epoch == commit_.descriptor.epoch && (each.lock || each.search.has_match());
    }) != nullptr;
  }
  [[nodiscard]] bool is_iteration_unknown() const { return is_looping_ && !record_.known_lag && !record_.is_proven(); }
  // Whether comparisons have refuted every lag above that of the lock, or regular timestamps would show such a copy.
  [[nodiscard]] bool is_lock_latest() const {
    return record_.lock &&
           (record_.is_proven() || record_.known_lag || !commit_.flags.has_irregular_timestamps ||
            record_.lags.max <= std::max(record_.lock->get_latest().lag + kMaxArrivalJitter, kDatingTolerance));
  }
  [[nodiscard]] bool may_hide_late_copy() const {
    return commit_.flags.has_irregular_timestamps && record_.lags.max > kDatingTolerance;
  }
  [[nodiscard]] bool involves_file() const { return context_.config.file || commit_.file_fingerprint != 0; }
  [[nodiscard]] TimePoint get_end_time() const {
    return predecessor_.ingest_time ? *predecessor_.ingest_time + commit_.duration : kDistantPast;
  }

  [[nodiscard]] std::optional<Succession> plan_next_byte() const {
    const InputOffset offset = record_.get_end_offset();
    const InputSegment* next = buffer_.find_segment(offset);
    if (!record_.location || !is_lock_latest() || (next == nullptr && offset == buffer_.get_end_offset()))
      return std::nullopt;
    // The timestamps of the next segment may yet show a loop.
    if (!record_.is_proven() && !record_.known_lag && is_run_short(commit_) && next != nullptr && !next->is_finished())
      return std::nullopt;
    // A short loop may have a later match within the window.
    const TimePoint window_end_time = record_.get_expected_time() + kDatingTolerance;
    if (!record_.is_proven() && !buffer_.has_ended() && record_.search.get_scan_time() <= window_end_time &&
        context_.now < window_end_time + commit_.duration)
      return std::nullopt;
    const TimePoint ingest_time = record_.location->ingest_time;
    Succession plan{offset, Junction::kSameRun, kNoGap, ingest_time - predecessor_.ingest_time.value_or(ingest_time)};
    if (next != nullptr && next->offset == offset && next->gap) {
      plan.junction = next->junction;
      plan.gap = next->gap;
    }
    std::optional<Duration>& max_duration = plan.gap->max_duration;
    const Duration lag = ingest_time - record_.get_expected_time();
    const bool is_near = abs(lag) <= kDatingTolerance;
    // If the feed loops, the input may be that of any earlier lag.
    if (max_duration && !record_.is_proven())
      *max_duration += std::max<Duration>(
          lag - (is_near && !commit_.flags.has_irregular_timestamps ? kKnownLag : record_.lags).min, kMinSwitchGap);
    // A gap of the input also refutes the true alignment, which may be later than the lock's within the tolerance.
    if (Duration& min_duration = plan.gap->min_duration; !record_.is_proven())
      min_duration = std::max<Duration>(min_duration - kDatingTolerance + std::min<Duration>(lag, 0s), 0s);
    if (!record_.is_proven() || context_.config.file.has_value() != (commit_.file_fingerprint != 0)) {
      plan.junction = std::max(plan.junction, Junction::kNextByte);
      if ((!is_dated() && !is_near) || involves_file()) max_duration.reset();
    }
    if (plan.junction == Junction::kSameRun && !commit_.flags.has_irregular_timestamps)
      plan.regular_duration = record_.regular_duration;
    plan.may_be_early = record_.is_proven() && record_.lock->evidence != FeedLock::Evidence::kProven &&
                        buffer_.get_segment_at(offset).input_run_start_time > ingest_time + kUnknownLag.min;
    return plan;
  }

  [[nodiscard]] std::optional<Succession> plan_break() const {
    for (const InputSegment& segment : buffer_.get_segments()) {
      if (segment.offset < published_offset_) continue;
      const std::optional<Duration> step = measure_step(segment);
      // Only a whole segment can match a commit.
      const bool is_known = context_.config.file || is_step_plausible(segment) ||
                            (covers_predecessor(segment) && (step || !uses_timestamps_));
      if (!segment.is_finished() && (is_looping_ || !is_known)) break;
      // An input that begins during a still picture has its first timestamp seconds later.
      if (uses_timestamps_ && !step && !buffer_.has_ended() && buffer_.find_timestamped_segment() == nullptr &&
          context_.now < segment.get_ingest_time() + kMaxCopyLag / 2)
        break;
      std::optional<Gap> gap = measure_gap(segment, step);
      if (!gap) continue;
      const bool is_same_cut = step && abs(*step) < kCutTolerance && gap->duration == 0s;
      // One path has lost data before this cut, or the lock is missing for lack of input around the commit's time.
      if (is_same_cut && !segment.gap && (anchor_ != nullptr || follows_predecessor_bytes(segment)))
        return Succession{segment.offset, Junction::kNextByte, gap};
      // Viewers skip an open segment that turns out to lack a keyframe.
      if (segment.is_finished() && !segment.flags.starts_with_keyframe && !segment.flags.is_end_of_stream) continue;
      if (!is_same_cut) gap->duration = std::max(gap->duration, kMinSwitchGap);
      return Succession{segment.offset, Junction::kBreak, gap};
    }
    return std::nullopt;
  }

  [[nodiscard]] bool follows_predecessor_bytes(const InputSegment& segment) const {
    const InputOffset offset = segment.offset - commit_.media_size;
    // The tracker has not searched that far.
    if (is_very_late_copy_ == true)
      return SegmentSearch{}.compare_range(buffer_, context_.config.digest_key, commit_, offset).value_or(false);
    return record_.search.has_match_at(offset);
  }

  // It begins with the first input that is not concurrent with the predecessor's stream.
  [[nodiscard]] std::optional<Succession> plan_new_timeline() const {
    // A known lag is that behind the predecessor, and a viewer may have played more of its run from an earlier copy.
    const bool relies_on_lag = record_.known_lag && commit_.flags.has_irregular_timestamps;
    // The wall clocks agree well enough for the search to have compared the bytes.
    const bool is_compared =
        !relies_on_lag && !is_dated() && !uses_timestamps_ && !context_.config.file && !may_hide_late_copy() &&
        abs(measure_interval(buffer_.get_segments().front())) <= kMaxCopyLag && !(buffer_.has_ended() && is_behind());
    for (const InputSegment& segment : buffer_.get_segments()) {
      const Duration max_overlap = segment.offset == 0 && !buffer_.has_ended() ? kMaxStartOverlap : 0s;
      const bool is_later =
          commit_.flags.is_end_of_stream
              ? segment.offset >= record_.input_size || segment.get_ingest_time() + max_overlap >= get_end_time()
              : segment.get_end_offset() > record_.input_size || &segment == &buffer_.get_segments().back();
      // A file has waited for the end of the stream.
      if ((is_later || context_.config.file) && segment.offset >= published_offset_)
        return Succession{.offset = segment.offset, .compared_run = is_compared ? commit_.run : 0};
    }
    return std::nullopt;
  }

  // Returns std::nullopt until the input can tell.
  [[nodiscard]] std::optional<bool> may_be_copy() const {
    if (record_.lock || anchor_ != nullptr) return true;
    if (!uses_timestamps_) {
      // Only a whole segment can match a commit.
      const auto& segments = buffer_.get_segments();
      const bool is_start_unknown = segments.size() <= 2 && !segments.front().flags.starts_with_keyframe;
      // A copy with a known lag has yet to reach the commit.
      const bool awaits_match = record_.known_lag && !commit_.flags.is_end_of_stream &&
                                context_.now < record_.get_expected_time() + commit_.duration + kDatingTolerance;
      const bool is_undecided = !context_.config.file && commit_.media_size > 0 && !buffer_.has_ended() &&
                                (is_start_unknown || awaits_match) &&
                                abs(measure_interval(segments.front())) <= kMaxCopyLag;
      return is_undecided ? std::nullopt : std::optional(false);
    }
    const InputSegment* first = buffer_.find_timestamped_segment();
    if (first == nullptr)
      return buffer_.get_segments().size() <= 2 && !buffer_.has_ended() ? std::nullopt : std::optional(false);
    // Timestamps alone must not cost the first keyframe, since the next program may continue the ended one's clock.
    const bool begins_program = commit_.flags.is_end_of_stream && first->flags.starts_with_keyframe &&
                                measure_step(*first) > kCutTolerance - first->duration;
    return is_step_plausible(*first) && !begins_program && !resembles_restarted_encoder();
  }

  // Whether the input's last timestamp precedes the predecessor's.
  [[nodiscard]] bool is_behind() const {
    const auto last = std::find_if(buffer_.get_segments().rbegin(), buffer_.get_segments().rend(),
                                   [](const InputSegment& each) { return each.end_timestamp != 0; });
    return last != buffer_.get_segments().rend() &&
           compute_timestamp_step(commit_, last->end_timestamp, 0s).value_or(0s) < -kCutTolerance;
  }

  // Encoders start at equal timestamps, so only the bytes of a whole segment tell a late copy from a restart.
  [[nodiscard]] bool may_share_timestamps() const {
    if (context_.config.file || commit_.end_timestamp == 0 || is_looping_) return false;
    if (is_very_late_copy_ == true) return true;
    if (!is_dated() && record_.known_lag && commit_.flags.has_irregular_timestamps) return false;
    if (is_behind() && (buffer_.has_ended() || context_.now >= predecessor_.max_end_time + kMaxCopyLag)) return false;
    const Record* compared = context_.tracker.find_record([&](const Record& each) {
      return is_recent(each.commit) &&
             (each.location || each.search.has_match() ||
              (has_predecessors_clock(each.commit) && covers_timestamps(buffer_, each.commit)));
    });
    return compared == nullptr || compared->location || compared->search.has_match() ||
           (context_.tracker.is_input_remuxed() && has_remuxed_copy());
  }

  [[nodiscard]] bool is_recent(const Commit& commit) const {
    return commit.descriptor.timeline == commit_.descriptor.timeline &&
           commit_.descriptor.position - commit.descriptor.position <= 2 * kMaxCopyLag;
  }

  // Before a restart of the encoder, a copy too has other bytes at the same timestamps.
  [[nodiscard]] bool has_predecessors_clock(const Commit& commit) const {
    const Duration distance = commit_.get_end_position() - commit.get_end_position();
    return abs(compute_timestamp_step(commit, commit_.end_timestamp, distance).value_or(0s)) <= kDatingTolerance;
  }

  // One segment suffices, because a copy may have interleaved the tracks of the others differently.
  [[nodiscard]] bool has_remuxed_copy() const {
    return context_.tracker.find_record([&](const Record& record) {
      if (!is_recent(record.commit) || record.commit.end_timestamp == 0) return false;
      const auto& segments = buffer_.get_segments();
      const auto segment = std::ranges::find(segments, record.commit.end_timestamp, &InputSegment::end_timestamp);
      if (segment != segments.end() && std::exchange(record.remux_offset, segment->offset) != segment->offset)
        record.has_remuxed_copy = is_remuxed_copy(context_.config.digest_key, record.commit, segment->media);
      return segment != segments.end() && record.has_remuxed_copy;
    }) != nullptr;
  }

  // The media time from the predecessor's end to `segment`, if this input is a copy of its feed.
  [[nodiscard]] std::optional<Duration> measure_step(const InputSegment& segment) const {
    if (context_.config.file || is_iteration_unknown()) return std::nullopt;
    if (anchor_ != nullptr)
      return segment.position + anchor_->location.value().position_offset - commit_.get_end_position();
    if (!uses_timestamps_) return std::nullopt;
    if (segment.end_timestamp != 0) return compute_timestamp_step(commit_, segment.end_timestamp, segment.duration);
    if (const InputSegment* first = buffer_.find_timestamped_segment();
        first != nullptr && first->offset > segment.offset) {
      return compute_timestamp_step(commit_, first->end_timestamp, first->get_end_position() - segment.position);
    }
    if (segment.gap || segment.offset == buffer_.get_begin_offset()) return std::nullopt;
    return compute_timestamp_step(commit_, buffer_.get_segment_at(segment.offset - 1).end_timestamp, 0s);
  }

  // The same by broadcast times.
  [[nodiscard]] Duration measure_interval(const InputSegment& segment) const {
    return segment.get_ingest_time() - record_.get_expected_time() - commit_.duration;
  }

  [[nodiscard]] bool is_step_plausible(const InputSegment& segment) const {
    const std::optional<Duration> step = measure_step(segment);
    return step && abs(measure_interval(segment) - *step) <=
                       (is_very_late_copy_ == true ? kMaxComparedLag : kMaxCopyLag) + kDatingTolerance;
  }

  // Whether its clock is late, and was at 0 after the predecessor's end. That decides the estimate, never the bounds.
  [[nodiscard]] bool resembles_restarted_encoder() const {
    const InputSegment* first = buffer_.find_timestamped_segment();
    if (anchor_ != nullptr || first == nullptr || is_very_late_copy_ == true) return false;
    const std::optional<Duration> step = measure_step(*first);
    const Duration interval = measure_interval(*first);
    return step > kCutTolerance && step < interval - kDatingTolerance &&
           Duration{1ms} * first->end_timestamp / 90 - first->duration < interval;
  }

  [[nodiscard]] bool covers_predecessor(const InputSegment& segment) const {
    return segment.input_run_start_time < record_.get_expected_time() - kDatingTolerance;
  }

  // Whether the input has kept one clock from `first` up to the time at which the predecessor's end was due.
  [[nodiscard]] bool is_continuous_until_predecessor(const InputSegment& first) const {
    return context_.now >= record_.get_expected_time() + commit_.duration &&
           std::ranges::none_of(buffer_.get_segments(), [&](const InputSegment& segment) {
             return segment.offset > first.offset && measure_interval(segment) < 0s && segment.flags.is_discontinuity &&
                    !segment.gap;
           });
  }

  // Whether a copy of the feed would have shown by its bytes or its timestamps, so that no byte can repeat. Requires
  // that `step` is not plausible.
  [[nodiscard]] bool is_other_encoder(const InputSegment& segment, std::optional<Duration> step) const {
    return anchor_ == nullptr && !is_looping_ && !may_hide_late_copy() &&
           (covers_predecessor(segment) || (step && commit_.duration >= kDatingTolerance));
  }

  // Returns std::nullopt if `segment` may repeat media.
  [[nodiscard]] std::optional<Gap> measure_gap(const InputSegment& segment, std::optional<Duration> step) const {
    const Duration interval = measure_interval(segment);
    // It may also be a clip that is sent again, so the maximum includes the omission.
    if (is_very_late_copy_ == true) {
      if (!step || *step < -kCutTolerance) return std::nullopt;
      return Gap{*step < kCutTolerance ? 0s : *step, 0s, interval - kUnknownLag.min};
    }
    // The input is a late copy of an earlier timeline of this stream.
    if (anchor_ == nullptr && published_ != nullptr &&
        interval < published_->lock.value().get_latest().lag - kDatingTolerance &&
        commit_.history.ended_timeline < published_->commit.descriptor.timeline && !context_.config.file)
      return std::nullopt;
    if (involves_file() && !is_step_plausible(segment) && interval >= 0s) return Gap{interval};
    LagRange lags = record_.lags;
    // No comparison of bytes bounds the delay of another encoder, and none refutes its declared one.
    if (is_other_encoder(segment, step) && !is_step_plausible(segment) && !has_matched_epoch())
      lags.min = (context_.tracker.is_delay_declared(commit_) ? kKnownLag : kUnknownLag).min;
    // It follows the predecessor at the latest alignment.
    if (is_lock_latest()) lags.max = std::clamp(interval, kDatingTolerance, lags.max);
    std::optional<Gap> gap = measure_unproven_gap(commit_, interval, step, lags);
    if (gap && is_iteration_unknown())
      gap->duration = std::clamp(interval - estimate_loop_lag(segment), gap->min_duration, gap->max_duration.value());
    if (!gap && is_step_plausible(segment)) {
      // An earlier copy has none of the stream's bytes after this timestamp, unless its timestamps recur.
      if (step < -kCutTolerance || is_looping_ || may_hide_late_copy() || !is_continuous_until_predecessor(segment))
        return std::nullopt;
      const Duration duration = step < kCutTolerance ? 0s : step.value();
      // The encoder may have restarted in the media that neither publisher has.
      gap = Gap{duration, 0s, std::max(duration + kDatingTolerance, duration > 0s ? interval - record_.lags.min : 0s)};
    }
    if (!gap && interval > -kCutTolerance && is_other_encoder(segment, step))
      gap = Gap{interval, 0s, interval - lags.min};
    if (!gap)
      return segment.offset >= context_.withdrawn_offset && !may_hide_late_copy() ? std::optional(Gap{}) : std::nullopt;
    if (resembles_restarted_encoder()) gap->duration = interval;
    const bool is_confirmed = is_dated() || (step && abs(interval - *step) <= kDatingTolerance);
    return is_confirmed && !involves_file() ? gap : Gap{gap->duration};
  }

  // The shortest delay that fits an input which has run beside the predecessor's.
  [[nodiscard]] Duration estimate_loop_lag(const InputSegment& segment) const {
    if (!record_.lock || !covers_predecessor(segment)) return 0s;
    const std::vector<Alignment>& alignments = record_.lock->alignments;
    return std::ranges::lower_bound(alignments.begin(), alignments.end() - 1, kKnownLag.min, {}, &Alignment::lag)->lag;
  }

  const SuccessionContext& context_;
  const Predecessor& predecessor_;
  const Record& record_;
  const InputBuffer& buffer_ = context_.buffer;
  Commit commit_ = add_input_irregularity(buffer_, record_);
  const Record* anchor_ = context_.tracker.find_anchor(commit_.descriptor.timeline);
  // The input up to here is in this or an earlier stream, although a late copy may have yet to get there.
  const Record* published_ = context_.tracker.find_record([this](const Record& each) {
    return each.is_locked() && each.commit.descriptor.segment <= commit_.descriptor.segment;
  });
  InputOffset published_offset_ = published_ != nullptr ? published_->get_end_offset() : 0;
  bool is_looping_ = context_.tracker.is_looping();
  std::optional<bool> is_very_late_copy_ = detect_very_late_copy(context_, predecessor_);
  bool uses_timestamps_ = may_share_timestamps();
};

}  // namespace

std::optional<Succession> plan_succession(const SuccessionContext& context,
                                          const std::optional<Predecessor>& predecessor) {
  if (context.buffer.get_segments().empty()) return std::nullopt;
  const auto& records = context.tracker.get_records();
  const auto record = predecessor ? records.find(predecessor->commit.descriptor.segment) : records.end();
  if (record == records.end()) return Succession{context.buffer.get_begin_offset()};
  const Planner planner(context, predecessor.value(), record->second);
  std::optional<Succession> plan = planner.plan_succession();
  if (plan && plan->junction != Junction::kSameRun) plan->is_irregular = planner.is_junction_irregular(plan->offset);
  return plan;
}

}  // namespace braidcast
