#include "cli/watch_session.h"

#include "runtime/log.h"
#include "runtime/role_metrics.h"

namespace braidcast {
namespace {

constexpr Duration kPageUpdateInterval = 100ms;
// How long a stalled player can delay the exit after a signal.
constexpr Duration kShutdownTimeout = 3s;
// Several segment durations, so that one long segment is no problem.
constexpr Duration kMaxHealthyPlayAge = 5s;

ViewerConfig add_entropy(ViewerConfig config) {
  config.entropy = generate_secret();
  return config;
}

}  // namespace

WatchSession::WatchSession(const WatchConfig& config)
    : content_secret_(config.viewer.token.content_secret),
      process_(config.role),
      page_timer_(get_loop(), [this] { update_page(); }),
      shutdown_timer_(get_loop(), [this] { process_.finish_run("the player did not read the rest of the output"); }),
      viewer_(get_loop(), process_.make_host_config([this](const Event& event) { handle_event(event); }),
              add_entropy(config.viewer)) {
  if (config.http) {
    http_output_.emplace(*config.http);
    log_info("serving the stream at {}", get_url());
    update_page();
  }
  // Last, so that no other usage error truncates the file.
  if (!config.output_path.empty()) {
    file_output_.emplace(config.output_path, [this](std::string error) {
      get_loop().post_task([this, error = std::move(error)] {
        process_.finish_run(error);
        viewer_.begin_shutdown();
      });
    });
  }
}

bool WatchSession::run_until_finished() {
  const bool is_successful =
      process_.run_until_finished([this] { begin_shutdown(); }, [this] { return take_snapshot(); });
  log_info("played {} segments and skipped {}", played_count_, skipped_count_);
  return is_successful;
}

void WatchSession::handle_event(const Event& event) {
  const auto* finished = std::get_if<FinishedEvent>(&event);
  if (const auto* played = std::get_if<PlayedEvent>(&event)) {
    play_segment(*played);
  } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
    report_skip(skipped->segment, format_skip_reason(skipped->reason), skipped->duration);
  } else if (finished && finished->error.empty() && file_output_) {
    file_output_->close_stream();  // Its completion ends the run.
  } else {
    process_.handle_common_event(event);
  }
}

void WatchSession::play_segment(const PlayedEvent& event) {
  const auto media = std::make_shared<Bytes>();
  decrypt_segment(event.segment, content_secret_, *media);
  const Commit& commit = event.segment.commit;
  if (const std::optional<SkipReason> reason = release_gate_.check_segment(read_clock(), event)) {
    return report_skip(commit.descriptor.segment, format_skip_reason(*reason), commit.duration);
  }
  const PlayerSegment segment{commit.descriptor.segment, media, commit.flags,
                              event.follows_gap || release_gate_.follows_skip()};
  const bool is_served = http_output_ && http_output_->write_segment(segment);
  // The events describe the file if there is one, since every gap in it must be reported.
  if (!(file_output_ ? file_output_->write_segment(segment) : is_served)) {
    return report_skip(segment.number, "player_stalled", commit.duration);
  }
  if (EventLog* events = process_.get_event_log()) events->write_played(segment.number, *media);
  if (played_count_ == 0 || is_skipping_) log_info("playing from segment {}", segment.number);
  is_skipping_ = false;
  ++played_count_;
  last_play_time_ = read_clock();
}

void WatchSession::report_skip(SegmentNumber segment, const std::string& reason, Duration duration) {
  if (!std::exchange(is_skipping_, true)) log_warning("skipping from segment {}: {}", segment, reason);
  ++skipped_count_;
  if (http_output_) http_output_->report_skip(segment, reason);
  if (EventLog* events = process_.get_event_log()) events->write_skipped(segment, reason, duration);
}

void WatchSession::begin_shutdown() {
  shutdown_timer_.set_deadline(read_clock() + kShutdownTimeout);
  viewer_.begin_shutdown();
}

void WatchSession::update_page() {
  http_output_->update_statistics(get_statistics());
  page_timer_.set_deadline(read_clock() + kPageUpdateInterval);
}

MonitorSnapshot WatchSession::take_snapshot() {
  const ViewerStatistics statistics = get_statistics();
  MonitorSnapshot snapshot;
  if (read_clock() - last_play_time_ > kMaxHealthyPlayAge) snapshot.health_problem = "not playing";
  snapshot.add_metric("viewer_played_segments_total", played_count_, "Segments handed to the player");
  snapshot.add_metric("viewer_skipped_segments_total", skipped_count_, "Segments reported as skipped");
  snapshot.add_metric("viewer_delay_seconds", to_seconds(statistics.playout_delay),
                      "From the ingest of the last played segment until its release");
  snapshot.add_metric("viewer_senders", statistics.senders.size(), "Active senders");
  snapshot.add_metric("viewer_candidates", statistics.candidate_count, "Known seeders");
  snapshot.add_metric("viewer_received_packets_total", statistics.received_packet_count, "Media packets received");
  snapshot.add_metric("viewer_duplicate_packets_total", statistics.duplicate_packet_count,
                      "Media packets received again");
  snapshot.add_metric("viewer_corrupt_packets_total", statistics.corrupt_packet_count,
                      "Media packets that failed verification");
  add_socket_metrics(viewer_.get_socket_statistics(), snapshot);
  return snapshot;
}

}  // namespace braidcast
