// How a Publisher takes its input, and exits when that ends.
#include <fmt/core.h>

#include "publisher/publisher.h"

namespace braidcast {

void Publisher::append_media(TimePoint now, TimePoint ingest_time, ByteView media) {
  if (input_.has_ended) return;
  if (input_.last_arrival_time == kDistantPast) segment_before_input_ = epoch_controller_.get_newest_commit_segment();
  input_.record_arrival(ingest_time);
  sequencer_.get_buffer().append_media(ingest_time, media);
  feed_pipeline(now);
}

void Publisher::finish_segment(TimePoint now, SegmentFlags flags, Duration duration, MediaTimestamp end_timestamp) {
  if (input_.has_ended) return;
  input_.has_ended = flags.is_end_of_stream;
  if (input_.has_ended) handover_.record_input_end(now);
  sequencer_.get_buffer().finish_segment(now, flags, duration, end_timestamp);
  feed_pipeline(now);
  sequencer_.get_buffer().remove_old_segments();
}

void Publisher::add_input_gap(TimePoint now, Duration duration) {
  input_.last_loss_time = now;
  if (sequencer_.has_resumed()) handover_.record_input_gap(now);
  sequencer_.get_buffer().add_gap(duration);
}

void Publisher::add_input_loss(TimePoint now) {
  input_.last_loss_time = now;
  if (sequencer_.has_resumed()) handover_.record_input_loss(now);
  feed_pipeline(now);
}

StandbyId Publisher::get_offered_standby_id(TimePoint now) {
  if (!input_.is_flowing(now) || handover_.is_leaving()) return 0;
  const bool is_exact = sequencer_.get_locator().has_same_feed() && !input_.has_recent_loss(now);
  return handover_.get_own_id() | (is_exact ? 0 : kInexactFeedFlag);
}

void Publisher::feed_pipeline(TimePoint now) {
  if (get_epoch() != 0) {
    const bool had_successor = handover_.get_successor_id() != 0;
    handover_.update_state(now, registry_,
                           {pipeline_.has_open_segment(), static_cast<bool>(pipeline_.get_segment_awaiting_quorum())});
    if (!had_successor && (handover_.get_successor_id() & kInexactFeedFlag) != 0) {
      output_.emit_event(LogEvent{LogEvent::Level::kWarning,
                                  "input has lost packets; passing the stream to the standby if it has them"});
    }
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
  if (!handover_.is_leaving()) return;
  const RemainingWork work{awaits_publication(now), get_newest_held_segment() != 0,
                           get_epoch() == 0 ? nullptr : pipeline_.get_window().get_newest_commit(),
                           server_.get_statistics().burst_count};
  if (!exit_condition_.check_exit(now, work)) return;
  FinishedEvent event;
  if (input_config_.is_input_finite && sequencer_.get_discarded_size() > 0) {
    event.error =
        fmt::format("the stream lacks {} bytes of the input, which could not be published before their deadline",
                    sequencer_.get_discarded_size());
  }
  output_.emit_event(std::move(event));
}

bool Publisher::awaits_publication(TimePoint now) const {
  if (get_epoch() != 0) {
    return pipeline_.has_open_segment() || pipeline_.get_segment_awaiting_quorum() || handover_.get_successor_id() != 0;
  }
  if (handover_.is_shutting_down() || handover_.get_successor_id() != 0) return false;
  // A standby whose input has ended stays for as long as it may have to publish the end.
  const std::optional<Commit>& commit = epoch_controller_.get_newest_commit();
  const bool has_stream_ended =
      commit && commit->flags.is_end_of_stream && commit->descriptor.segment > segment_before_input_;
  return !input_.has_ended ||
         (!has_stream_ended && now - handover_.get_input_end_time() < input_config_.max_segment_age);
}

}  // namespace braidcast
