// How a Publisher takes its input, and exits when that ends.
#include <fmt/core.h>

#include <bit>

#include "protocol/wire.h"
#include "publisher/publisher.h"

namespace braidcast {
namespace {

// Longer than filler follows the last frame of a feed that has stopped.
constexpr Duration kMinContinuationDuration = 250ms;
// An active publisher with the same input would have published it within this time.
constexpr Duration kMaxPublicationDelay = 1s;
// A feed that is already running reaches a new process within this time, also if its sender has to reconnect.
constexpr Duration kMinStartSilence = 2 * kDatingTolerance;

}  // namespace

void Publisher::append_media(TimePoint now, TimePoint ingest_time, ByteView media) {
  if (input_.has_ended) return;
  // Held media whose wait expires after the feed has stopped is no new input, and so no reason to take over.
  if (ingest_time - held_input_time_ > kMaxFeedOffset || now - ingest_time < kMaxFeedOffset)
    record_input_arrival(now, ingest_time);
  append_filler(now, ingest_time, media);
}

void Publisher::record_held_input(TimePoint now, TimePoint arrival_time) {
  held_input_time_ = arrival_time;
  record_input_arrival(now, arrival_time);
}

void Publisher::record_input_arrival(TimePoint now, TimePoint arrival_time) {
  if (input_.last_arrival_time == kDistantPast) {
    segment_before_input_ = epoch_controller_.get_newest_commit_segment();
    // A pipe that was empty when it was first read begins only now.
    if (!input_config_.file) sequencer_.get_tracker().record_input_start(arrival_time - kMaxFeedOffset <= ready_time_);
    if (!input_config_.file && (input_config_.is_input_finite || arrival_time - kMinStartSilence > start_time_))
      sequencer_.get_tracker().record_feed_start(arrival_time);
  }
  input_.record_arrival(now, std::max(arrival_time, held_input_time_));
  sequencer_.record_input_start(input_.first_arrival_time);
}

void Publisher::append_filler(TimePoint now, TimePoint ingest_time, ByteView packets) {
  if (input_.has_ended) return;
  sequencer_.get_buffer().append_media(ingest_time, packets);
  feed_pipeline(now);
}

void Publisher::finish_segment(TimePoint now, SegmentFlags flags, Duration duration, MediaTimestamp end_timestamp) {
  if (input_.has_ended) return;
  flags.is_unverified = !is_input_verified_;
  sequencer_.get_buffer().finish_segment(now, flags, duration, end_timestamp);
  sequencer_.update_locks(now);
  // A file that turns out to be another than the stream's is read again.
  if (flags.is_end_of_stream && !sequencer_.is_seeking()) end_input(now, end_timestamp);
  feed_pipeline(now);
  sequencer_.get_buffer().remove_old_segments();
}

void Publisher::end_input(TimePoint now, MediaTimestamp end_timestamp) {
  input_.has_ended = true;
  sequencer_.record_input_end();
  handover_.record_input_end(now, end_timestamp);
  exit_condition_.record_input_end(now);
}

void Publisher::add_input_gap(TimePoint now, const Gap& gap, Junction junction) {
  if (sequencer_.has_resumed() && (junction == Junction::kBreak || gap.duration > 0s)) handover_.record_input_gap(now);
  sequencer_.get_buffer().add_gap(gap, junction);
}

void Publisher::set_input_transport(bool is_verified, Duration delay, std::string_view flow, bool is_remuxed) {
  is_input_verified_ = is_verified;
  sequencer_.get_tracker().set_input_remuxed(is_remuxed);
  sequencer_.get_tracker().set_transport(
      delay, flow.empty() ? 0 : compute_head_digest(input_config_.digest_key, view_bytes(flow)));
}

void Publisher::record_datagram(TimePoint arrival_time, std::uint64_t digest) {
  const auto bytes = std::bit_cast<ByteArray<sizeof(digest)>>(digest);
  sequencer_.get_buffer().add_datagram(arrival_time, compute_head_digest(input_config_.digest_key, bytes));
}

void Publisher::update_feed_problem() {
  const StreamTracker& tracker = sequencer_.get_tracker();
  const auto* record = tracker.find_record([](const auto& each) { return each.search.has_match() || each.location; });
  if (get_epoch() != 0 || record == nullptr || record->is_proven() || record->known_lag || !tracker.is_looping())
    return feed_problem_.clear();
  if (!feed_problem_.empty()) return;
  feed_problem_ = fmt::format(
      "the feed loops, and its iteration is unknown, so a takeover omits about {} s; expected each path's true delay "
      "in its publisher's --feed-delay-ms, which may be 0",
      kMaxCopyLag / 1s);
  output_.emit_event(LogEvent{LogEvent::Level::kWarning, feed_problem_});
}

void Publisher::add_input_loss(TimePoint now) {
  input_.last_loss_time = now;
  if (sequencer_.has_resumed()) handover_.record_input_loss(now);
  feed_pipeline(now);
}

ReadRequest Publisher::get_read_request(TimePoint now) const {
  ReadRequest request = sequencer_.get_read_request(now);
  // No epoch begins before the file has been read to the end of a missed stream.
  const bool may_read = is_ready() || (get_epoch() == 0 && sequencer_.is_within_missed_stream());
  request.is_paused = !may_read || input_.has_ended || (request.is_paused && get_epoch() == 0);
  return request;
}

void Publisher::update_input_state(TimePoint now) {
  const StreamTracker& tracker = sequencer_.get_tracker();
  input_.has_same_feed = tracker.has_same_feed();
  input_.follows_other_broadcast = tracker.follows_other_broadcast();
  input_.is_behind_stream = input_.has_same_feed && !tracker.has_reached_stream();
  input_.is_in_missed_stream =
      sequencer_.is_within_missed_stream() || sequencer_.awaits_history(now) || sequencer_.is_file_abandoned(now);
  input_.is_short = sequencer_.is_input_short(now, epoch_controller_.estimate_commit_clock_offset());
  input_.can_continue_stream =
      input_.has_same_feed && sequencer_.can_keep_deadlines(now, epoch_controller_.estimate_commit_clock_offset());
  // Overdue input would only be skipped. Before the end of a pipe, a later copy has the time to publish it.
  const bool may_skip_to_end =
      input_.has_ended && now - handover_.get_input_end_time() > kMaxCopyLag + 2 * kMaxPublicationDelay;
  const bool has_lead = tracker.has_passed_stream()
                            ? may_skip_to_end || input_.can_continue_stream || sequencer_.has_publishable_input(now)
                            : input_.has_ended && tracker.has_reached_stream();
  lead_start_time_ =
      has_lead && !tracker.get_newest_commit()->flags.is_end_of_stream ? std::min(lead_start_time_, now) : kNever;
  // Input that waits to be published counts as arriving, so that it takes over from an idle publisher.
  if (now - lead_start_time_ > kMaxPublicationDelay || sequencer_.get_read_request(now).is_paused)
    input_.record_arrival(now, now);

  input_.can_pause = input_config_.file.has_value();
  if (input_.has_same_feed) {
    const InputSegment& last = sequencer_.get_buffer().get_segments().back();
    const bool continues =
        !last.is_finished() && last.arrivals.back().time - last.get_ingest_time() >= kMinContinuationDuration;
    input_.has_further_media = tracker.has_passed_stream() || (tracker.has_reached_stream() && continues);
  } else {
    input_.has_further_media =
        !input_.has_ended && !sequencer_.is_seeking() && now - input_.last_arrival_time < kMinContinuationDuration;
  }
}

StandbyId Publisher::get_offered_standby_id(TimePoint now) {
  const StreamTracker& tracker = sequencer_.get_tracker();
  const bool has_input = tracker.has_passed_stream() || (input_.is_flowing(now) && !input_.has_ended);
  if (!has_input || input_.is_in_missed_stream || tracker.follows_other_broadcast() || handover_.is_shutting_down())
    return 0;
  const auto has_wrong_delay = [&] {
    const StreamTracker::Record& newest = tracker.get_records().rbegin()->second;
    return newest.lock && !newest.lock->is_exact() && abs(newest.lock->get_latest().lag) > kDatingTolerance &&
           input_.first_arrival_time < newest.declared_time - kDatingTolerance;
  };
  const bool is_exact = tracker.has_same_feed() && !has_wrong_delay() && !input_.has_recent_loss(now);
  // The active publisher holds its last segment back while a standby is on offer, so only it can compare the two ends.
  const bool is_at_last_segment =
      input_.has_ended &&
      tracker.compute_input_lead() < sequencer_.get_buffer().get_segments().back().duration + kCutTolerance;
  return handover_.get_own_id() | (is_exact ? 0 : kInexactFeedFlag) | (is_at_last_segment ? kEndOfInputFlag : 0);
}

void Publisher::feed_pipeline(TimePoint now) {
  if (get_epoch() != 0) {
    lead_start_time_ = kNever;
    const bool had_successor = handover_.get_successor_id() != 0;
    handover_.update_state(now, registry_,
                           {pipeline_.has_open_segment(), static_cast<bool>(pipeline_.get_segment_awaiting_quorum())});
    if (!had_successor && (handover_.get_successor_id() & kInexactFeedFlag) != 0) {
      output_.emit_event(LogEvent{LogEvent::Level::kWarning,
                                  "input has lost packets; passing the stream to the standby if it has them"});
    }
    // The last segment's deadline must not depend on how long a standby takes to report its own end.
    if (handover_.has_input_ended() && !handover_.may_end_stream()) sequencer_.get_buffer().detach_end_marker();
    sequencer_.withdraw_stale_segments(now);
    if (!handover_.holds_damaged_segment()) {
      sequencer_.feed_pipeline(now, handover_.may_open_segment(), handover_.may_end_stream());
    }
  }
  if (!pipeline_.get_window().shares_all_entries(served_own_window_)) update_content(now);
}

void Publisher::begin_shutdown(TimePoint now) {
  handover_.begin_shutdown();
  exit_condition_.begin_shutdown(now);
}

void Publisher::finish_if_done(TimePoint now) {
  sequencer_.check_confirmations(now, registry_);
  if (!input_.has_ended && sequencer_.is_file_abandoned(now)) end_input(now, 0);
  if (!handover_.is_leaving()) return;
  sequencer_.update_locks(now);
  // A stop passes the rest of the input to the successor that it has named.
  const bool needs_confirmation =
      input_config_.is_input_finite && (!handover_.is_shutting_down() || handover_.get_successor_id() == 0);
  const bool is_pipe_standby = needs_confirmation && !input_config_.file && get_epoch() == 0 && input_.has_same_feed;
  const PublishedRanges::Shortfall shortfall = sequencer_.compute_shortfall(needs_confirmation);
  const RemainingWork work{awaits_publication(now),
                           get_newest_held_segment() != 0,
                           get_epoch() == 0 ? nullptr : pipeline_.get_window().get_newest_commit(),
                           server_.get_statistics().burst_count,
                           input_.has_ended && shortfall.missing_size + shortfall.unconfirmed_size > 0,
                           is_pipe_standby && !input_.has_ended};
  if (!exit_condition_.check_exit(now, work)) return;
  if (work.awaits_publication && input_.has_ended && (get_epoch() != 0 || !handover_.is_shutting_down()))
    sequencer_.discard_input();
  FinishedEvent event;
  std::tie(input_outcome_, event.error) = assess_input(needs_confirmation);
  output_.emit_event(std::move(event));
}

std::pair<InputOutcome, std::string> Publisher::assess_input(bool needs_confirmation) const {
  if (!input_config_.is_input_finite && handover_.is_shutting_down()) return {};
  const auto [missing_size, unconfirmed_size] = sequencer_.compute_shortfall(true);
  if (input_config_.is_input_finite && missing_size > 0) {
    return {InputOutcome::kIncomplete,
            fmt::format("the stream lacks {} bytes of the input, which could not be published before their deadline",
                        missing_size)};
  }
  // A requested stop fails only for a loss, since viewers may have played the late segments.
  const bool is_stopped = handover_.is_shutting_down();
  if (!exit_condition_.is_confirmed() && !is_stopped)
    return {InputOutcome::kIncomplete, "the end of the stream could not be published"};
  if (!input_config_.is_input_finite) return {};
  if (unconfirmed_size > 0 && needs_confirmation && input_.has_ended && !(is_stopped && is_stream_running())) {
    return {InputOutcome::kUnknown,
            fmt::format("no published segment confirms that the stream has {} bytes of the input", unconfirmed_size)};
  }
  if (!is_stopped && is_input_unpublished()) {
    if (sequencer_.get_tracker().follows_other_broadcast())
      return {InputOutcome::kIncomplete, "the input ended before the broadcast with another --broadcast-id did"};
    return {InputOutcome::kUnknown, "no seeder has reported a published segment since the input began"};
  }
  if (!is_stopped && sequencer_.get_late_size() > 0) {
    return {
        InputOutcome::kLate,
        fmt::format("at least {} bytes of the input reached the seeders too late for viewers to fetch them reliably",
                    sequencer_.get_late_size())};
  }
  return {};
}

bool Publisher::is_stream_running() const {
  const std::optional<Commit>& commit = epoch_controller_.get_newest_commit();
  return commit && !commit->flags.is_end_of_stream && !is_other_broadcast(input_config_.broadcast_id, *commit) &&
         registry_.count_activity_reports(PublisherActivity::kIngesting) >= kMinHolderCount;
}

bool Publisher::is_input_unpublished() const {
  const StreamTracker& tracker = sequencer_.get_tracker();
  const Commit* commit = tracker.get_newest_commit();
  // A stream that has ended between the start of the process and the first read may have all of the input.
  if (commit != nullptr && commit->flags.is_end_of_stream && tracker.is_concurrent(*commit)) return false;
  const auto is_own_broadcast = [&](const StreamTracker::Record& record) {
    return !is_other_broadcast(input_config_.broadcast_id, record.commit);
  };
  SegmentNumber newest_segment = epoch_controller_.get_newest_commit_segment();
  if (tracker.follows_other_broadcast()) {
    const StreamTracker::Record* record = tracker.find_record(is_own_broadcast);
    newest_segment = record != nullptr ? record->commit.descriptor.segment : 0;
  }
  return get_epoch() == 0 && input_.has_ended && input_.first_arrival_time != kNever &&
         newest_segment <= segment_before_input_ && !tracker.has_same_feed() && !sequencer_.is_within_missed_stream();
}

bool Publisher::awaits_publication(TimePoint now) const {
  if (input_.has_ended && sequencer_.is_file_abandoned(now)) return false;
  if (get_epoch() != 0) {
    return pipeline_.has_open_segment() || pipeline_.get_segment_awaiting_quorum() ||
           handover_.get_successor_id() != 0 || (input_.has_ended && sequencer_.has_unfed_input());
  }
  if (handover_.is_shutting_down()) return false;
  if (const StreamTracker& tracker = sequencer_.get_tracker(); input_.has_ended && tracker.has_reached_stream())
    return tracker.has_passed_stream() || !tracker.get_newest_commit()->flags.is_end_of_stream;
  if (handover_.get_successor_id() != 0) return false;
  // A standby whose input has ended stays for as long as it may have to publish the end.
  const std::optional<Commit>& commit = epoch_controller_.get_newest_commit();
  const bool has_stream_ended =
      commit && commit->flags.is_end_of_stream && commit->descriptor.segment > segment_before_input_;
  if (!input_.has_ended) return true;
  const Duration copy_timeout =
      sequencer_.get_tracker().may_be_earlier_copy() ? kMaxCopyLag + kMaxPublicationDelay : 0s;
  // The next stream must not revoke an end that it has seen.
  return !has_stream_ended && !exit_condition_.is_confirmed() &&
         now - handover_.get_input_end_time() < std::max(input_config_.max_segment_age, copy_timeout);
}

}  // namespace braidcast
