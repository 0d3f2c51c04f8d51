#include "cli/watch_session.h"

#include <filesystem>

#include "cli/viewer_reload.h"
#include "common/error.h"
#include "media/outputs/player_queue.h"
#include "runtime/logging/log.h"
#include "runtime/logging/output_check.h"
#include "runtime/monitoring/role_metrics.h"

namespace braidcast {
namespace {

constexpr Duration kStatusInterval = 100ms;
constexpr Duration kDelayWarningInterval = 30s;
// How long a stalled player can delay the exit after a signal.
constexpr Duration kShutdownTimeout = 3s;
// The same after the end of the stream.
constexpr Duration kOutputEndTimeout = 30s;
// An HLS player is up to this far behind the end of the playlist.
constexpr Duration kHlsEndTimeout = 12s;
// A later segment shows an output's lag sooner, unless the stream has paused or ended.
constexpr Duration kMaxEventDelay = PlayerQueue::kMaxLag + 1s;
constexpr const char* kStalledReason = "player_stalled";

}  // namespace

WatchSession::WatchSession(const WatchConfig& config)
    : viewer_config_(config.viewer),
      process_(config.role),
      stream_control_(
          get_loop(), config.stream_prefixes,
          {[this] { viewer_->call_node([this](TimePoint now) { viewer_->get_node().request_stream_list(now); }); },
           [this](const std::string& name) { switch_stream(name); }}),
      status_timer_(get_loop(), [this] { update_status(); }),
      shutdown_timer_(
          get_loop(),
          [this] { finish_output("the player did not read the rest of the output, or its disk has stalled"); }),
      reporter_(
          process_.get_event_log(),
          [this](const PlaybackCursor& cursor) {
            if (file_output_) file_output_->save_cursor(cursor);
          },
          [this](Duration duration, std::string_view reason) {
            viewer_->get_node().report_dropped_segment(duration, reason);
          }),
      status_tracker_(read_clock(), config.viewer.live_delay) {
  viewer_config_.entropy = generate_secret();
  viewer_.emplace(get_loop(), process_.make_host_config([this](const Event& event) { handle_event(event); }),
                  viewer_config_);
  if (config.http) {
    HttpOutputConfig http = *config.http;
    if (!config.stream_prefixes.empty())
      http.handle_control_request = std::bind_front(&StreamControl::handle_request, &stream_control_);
    http_output_.emplace(http);
    log_info("serving the stream at {}", get_url());
  }
  if (config.cdn_origin) {
    cdn_origin_.emplace(*config.cdn_origin);
    cdn_origin_->set_seeders(config.viewer.bootstrap_seeders);
    log_info("serving a CDN at {}", cdn_origin_->get_playlist_url());
  }
  const auto renew_token = [this](const ViewerToken& token) {
    viewer_->call_node([&](TimePoint now) { viewer_->get_node().renew_token(now, token); });
  };
  prepare_reload_ = make_viewer_reload({config.token_path, renew_token, config.cdn_secret_path,
                                        [this](const auto& secrets) { cdn_origin_->set_secrets(secrets); }});
  check_distinct_outputs("--output", config.output_path, "--events", config.role.events_path);
  // Last, so that no other usage error creates the file.
  if (!config.output_path.empty()) open_file_output(config.output_path);
  update_status();
}

void WatchSession::open_file_output(const std::string& path) {
  const auto handle_write = [this](SegmentNumber segment) {
    get_loop().post_task([this, segment] {
      reporter_.record_suspended_write(file_output_->get_suspended_segment());
      reporter_.confirm_writes(segment);
    });
  };
  const auto handle_completion = [this](std::string error) {
    get_loop().post_task([this, error = std::move(error)] {
      if (error.empty() && viewer_error_.empty() && !is_shutting_down_) {
        shutdown_timer_.set_deadline(kNever);
        exit_deadline_ = read_clock() + kHlsEndTimeout;
        return update_status();
      }
      finish_output(error);
      viewer_->begin_shutdown();
    });
  };
  file_output_.emplace(path, FileOutput::Handlers{handle_write, handle_completion}, kMaxEventDelay);
  const PlaybackCursor& cursor = file_output_->get_initial_cursor();
  if (!cursor.reference) return;
  if (cursor.reference->commit.descriptor.stream != viewer_->get_node().get_token().credential.stream) {
    throw UserError(
        "--output {} is a recording of another stream; expected the --stream that it was recorded with, or a new file",
        path);
  }
  viewer_->get_node().resume_from_cursor(cursor);
  viewer_->get_node().set_recorded_commit(find_resume_commit(cursor, read_clock()));
}

ViewerStatistics WatchSession::get_statistics() {
  ViewerStatistics statistics = viewer_->get_node().get_statistics();
  statistics.played_count = reporter_.get_played_count();
  statistics.skipped_count = reporter_.get_skipped_count();
  return statistics;
}

bool WatchSession::run_until_finished() {
  const bool is_successful =
      process_.run_until_finished([this] { begin_shutdown(); }, [this] { return take_snapshot(); }, prepare_reload_);
  log_info("played {} segments and skipped {}", reporter_.get_played_count(), reporter_.get_skipped_count());
  return is_successful;
}

void WatchSession::handle_event(const Event& event) {
  const auto* finished = std::get_if<FinishedEvent>(&event);
  if (finished && http_output_) http_output_->report_error(finished->error);
  if (const auto* played = std::get_if<PlayedEvent>(&event)) {
    play_segment(*played);
  } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
    handle_skip(*skipped);
  } else if (const auto* gap = std::get_if<GapEvent>(&event)) {
    reporter_.add_gap(*gap);
  } else if (const auto* list = std::get_if<StreamListEvent>(&event)) {
    stream_control_.handle_stream_list(*list);
  } else if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event)) {
    log_token_renewal(*renewal);
    if (cdn_origin_) cdn_origin_->set_token(viewer_->get_node().get_token());
  } else if (std::holds_alternative<StreamEndedEvent>(event)) {
    end_stream();
    log_info("the stream has ended; waiting for the next one");
  } else if (finished && finished->error.empty()) {
    finish_playback();
  } else if (finished && file_output_) {
    viewer_error_ = finished->error;
    shutdown_timer_.set_deadline(read_clock() + kShutdownTimeout);
    file_output_->close_stream();
  } else {
    process_.handle_common_event(event);
  }
}

void WatchSession::switch_stream(const std::string& name) {
  if (name == get_stream_name()) return;
  viewer_->call_node([&](TimePoint now) { viewer_->get_node().switch_stream(now, name); });
  if (name != get_stream_name()) throw UserError("the viewer has finished, and can no longer switch");
  log_info("switching to {}", name.empty() ? "the default stream" : name);
  reporter_.switch_stream(name);
  if (http_output_) http_output_->switch_stream();
  release_gate_ = {};
  status_tracker_ = StreamStatusTracker(read_clock(), viewer_config_.live_delay);
  follows_switch_ = true;
}

void WatchSession::end_stream() {
  if (http_output_) http_output_->end_stream();
  if (cdn_origin_) cdn_origin_->end_stream(get_stream_name());
  save_stream_end();
  status_tracker_.record_end();
}

void WatchSession::finish_playback() {
  // A viewer that is only stopped must not tell HLS players that nothing follows.
  if (!is_shutting_down_) end_stream();
  if (!file_output_) return process_.finish_run();
  if (!is_shutting_down_) {
    shutdown_timer_.set_deadline(read_clock() + kOutputEndTimeout);
    viewer_error_ = describe_missed_stream();
  }
  file_output_->close_stream();  // Its completion ends the run.
}

std::string WatchSession::describe_missed_stream() {
  if (has_released_media_ || file_output_->get_initial_cursor().timeline == get_statistics().reached_end.timeline)
    return "";
  return std::string("the stream ended before any of it was played") +
         (was_refused_ ? ": the seeders had no capacity for this viewer" : "");
}

void WatchSession::finish_output(const std::string& error) {
  // A slow player must not get a segment that is reported as skipped.
  if (file_output_) {
    reporter_.cancel_writes(file_output_->cancel_writes(), "write_failed");
    if (const std::optional<UndeliveredMedia> media = file_output_->take_truncated_segment())
      reporter_.report_undelivered(reporter_.get_segment_number(media->segment), "truncated", media->size);
  }
  process_.finish_run(viewer_error_);
  process_.finish_run(error);
}

void WatchSession::play_segment(const PlayedEvent& event) {
  PlayerSegment segment = make_player_segment(event, viewer_->get_node().get_token().content_secret);
  const std::optional<SkipReason> skip_reason = release_gate_.check_segment(read_clock(), event);
  segment.follows_gap |= release_gate_.follows_skip() || follows_switch_;
  segment.paced_time = std::chrono::steady_clock::now() + viewer_->get_node().get_settled_lead();
  if (skip_reason) {
    status_tracker_.record_skip(read_clock(), *skip_reason);
    return drop_segment(segment, format_skip_reason(*skip_reason));
  }
  status_tracker_.record_play(read_clock());
  has_released_media_ |= !segment.media->empty();
  follows_switch_ = false;
  is_input_unverified_ = segment.flags.is_unverified;
  if (cdn_origin_) cdn_origin_->write_segment(segment, event.deadline - ReleaseGuard::kMinDuration, get_stream_name());
  const bool is_served = !http_output_ || http_output_->write_segment(segment);
  PlayerSegment file_segment = segment;
  file_segment.number = reporter_.assign_write_number(segment.number);
  // The events describe the file if there is one, since every gap in it must be reported.
  if (!(file_output_ ? file_output_->write_segment(file_segment) : is_served))
    return drop_segment(segment, kStalledReason);
  reporter_.add_queued_segment(segment, event.deadline);
  if (!file_output_) reporter_.confirm_writes(file_segment.number);
  health_.record_play(read_clock());
}

void WatchSession::drop_segment(const PlayerSegment& segment, const std::string& reason) {
  record_skip(segment.number, reason, 1);
  reporter_.report_dropped_segment(segment, reason);
}

void WatchSession::handle_skip(const SkippedEvent& event) {
  if (!event.precedes_start) {
    status_tracker_.record_skip(read_clock(), event.reason);
    record_skip(event.segment, format_skip_reason(event.reason), event.segment_count);
  }
  reporter_.report_skip(event, viewer_->get_node().get_cursor());
}

void WatchSession::record_skip(SegmentNumber segment, const std::string& reason, int segment_count) {
  drop_stalled_segments(PlayerQueue::kMaxLag);
  // A paused HTTP player must not take a working origin out of service.
  const bool is_served = cdn_origin_ && !file_output_ && reason == kStalledReason;
  is_served ? health_.record_play(read_clock()) : health_.record_skip(read_clock(), segment_count);
  if (http_output_) http_output_->report_skip(segment, reason);
}

// A recorder that has started after the end of its stream passes that end without an event.
void WatchSession::save_stream_end() {
  const PlaybackCursor& cursor = viewer_->get_node().get_cursor();
  if (!std::exchange(is_end_saved_, cursor.has_stream_ended) && is_end_saved_) reporter_.add_cursor(cursor);
}

// Reports are in order, so a skip's event would otherwise wait for as long as the player stalls.
void WatchSession::drop_stalled_segments(Duration max_lag) {
  if (!file_output_) return;
  const std::optional<SegmentNumber> last_segment = file_output_->drop_stalled_segments(max_lag);
  if (!last_segment) return;
  reporter_.record_suspended_write(file_output_->get_suspended_segment());
  reporter_.cancel_writes(*last_segment, kStalledReason);
}

void WatchSession::begin_shutdown() {
  is_shutting_down_ = true;
  save_stream_end();
  shutdown_timer_.set_deadline(read_clock() + kShutdownTimeout);
  viewer_->begin_shutdown();
}

void WatchSession::update_status() {
  const TimePoint now = read_clock();
  status_timer_.set_deadline(now + kStatusInterval);
  drop_stalled_segments(reporter_.has_pending_skip() ? PlayerQueue::kMaxLag : kMaxEventDelay);
  if (exit_deadline_ &&
      (now >= exit_deadline_ || is_shutting_down_ || !(http_output_ && http_output_->has_hls_player()))) {
    return finish_output("");
  }
  const ViewerStatistics statistics = get_statistics();
  was_refused_ |= statistics.is_waiting;
  save_stream_end();
  if (cdn_origin_ && statistics.newest_commit.flags.is_end_of_stream)
    cdn_origin_->confirm_end(statistics.contact_time, get_stream_name());
  if (cdn_origin_) {
    const std::vector<Endpoint> senders = statistics.list_answering_senders();
    cdn_origin_->set_seeders(senders);
    backfill_.update_viewer(process_, *cdn_origin_, viewer_config_, viewer_->get_node(), senders);
  }
  const StreamStatus status = status_tracker_.update_status(now, statistics);
  if (http_output_) {
    http_output_->update_statistics(statistics, status);
    for (const UndeliveredMedia& media : http_output_->take_undelivered_media())
      reporter_.report_undelivered(media.segment, "identical_players", media.size);
  }
  // The other states have their own messages.
  if (std::exchange(state_, status.state) != status.state &&
      (state_ == StreamState::kNotStarted || state_ == StreamState::kSourceStopped))
    log_info("not playing: {}", describe_stream_state(state_));
  if (status.state != StreamState::kDelayTooShort || now - delay_warning_time_ < kDelayWarningInterval) return;
  delay_warning_time_ = now;
  log_warning(
      "--live-delay-ms {} is too short: a segment is published {} ms after its first byte, and the round trip to the "
      "seeders is {} ms; use --live-delay-ms {} or more",
      viewer_config_.live_delay / 1ms, status.publication_delay / 1ms, status.rtt / 1ms,
      status.suggested_live_delay / 1ms);
}

MonitorSnapshot WatchSession::take_snapshot() {
  const ViewerStatistics statistics = get_statistics();
  MonitorSnapshot snapshot{.health_problem = health_.describe_problem(read_clock(), describe_stream_state(state_))};
  if (snapshot.health_problem.empty() && cdn_origin_ && !cdn_origin_->is_current(get_stream_name())) {
    snapshot.health_problem = "the CDN origin does not have the live playlist";
  }
  snapshot.add_metric("viewer_played_segments_total", reporter_.get_played_count(), "Segments handed to the player");
  snapshot.add_metric("viewer_skipped_segments_total", reporter_.get_skipped_count(), "Segments reported as skipped");
  snapshot.add_metric("viewer_gaps_total", reporter_.get_gap_count(),
                      "Played segments before which media may be missing");
  snapshot.add_metric("viewer_input_unverified", is_input_unverified_ ? 1 : 0,
                      "1 if the publisher's input cannot show every loss");
  snapshot.add_metric("viewer_delay_seconds", to_seconds(statistics.playout_delay),
                      "From the ingest of the last played segment until its release");
  snapshot.add_metric("viewer_senders", statistics.senders.size(), "Active senders");
  snapshot.add_metric("viewer_candidates", statistics.candidate_count, "Known seeders");
  snapshot.add_metric("viewer_received_packets_total", statistics.received_packet_count, "Media packets received");
  snapshot.add_metric("viewer_duplicate_packets_total", statistics.duplicate_packet_count,
                      "Media packets received again");
  snapshot.add_metric("viewer_corrupt_packets_total", statistics.corrupt_packet_count,
                      "Media packets that failed verification");
  add_socket_metrics(viewer_->get_socket_statistics(), snapshot);
  return snapshot;
}

}  // namespace braidcast
