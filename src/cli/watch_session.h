#pragma once

#include "cli/origin_backfill.h"
#include "cli/playback_reporter.h"
#include "cli/stream_control.h"
#include "media/cdn_origin.h"
#include "media/file_output.h"
#include "media/http_output.h"
#include "runtime/host/role_process.h"
#include "runtime/loop/clock.h"
#include "runtime/monitoring/viewer_health.h"
#include "runtime/viewer/hosted_viewer.h"
#include "viewer/release_gate.h"

namespace braidcast {

struct WatchConfig {
  RoleConfig role;
  ViewerConfig viewer;      // The session sets `entropy`.
  std::string output_path;  // "-" for standard output, or empty for none.
  std::optional<HttpOutputConfig> http;
  std::optional<CdnOriginConfig> cdn_origin;
  std::string cdn_secret_path;  // This and the next are read again after SIGHUP.
  std::string token_path;
  std::vector<std::string> stream_prefixes;  // Of the streams to which HTTP clients may switch.
};

// Joins a viewer and its player outputs.
class WatchSession {
 public:
  // Throws UserError.
  explicit WatchSession(const WatchConfig& config);

  // Returns whether the stream ended, or the viewer shut down, with the output written in full.
  bool run_until_finished();

  [[nodiscard]] EventLoop& get_loop() { return process_.get_loop(); }
  // The counts of played and skipped segments are those of the events.
  [[nodiscard]] ViewerStatistics get_statistics();
  // Requires `config.http`.
  [[nodiscard]] std::string get_url() const { return http_output_->get_url(); }

 private:
  void open_file_output(const std::string& path);
  void handle_event(const Event& event);
  void switch_stream(const std::string& name);
  [[nodiscard]] const std::string& get_stream_name() { return viewer_->get_node().get_token().stream_name; }
  void end_stream();
  void finish_playback();
  // The error at the end of a stream of which neither this run nor an earlier one has recorded anything, or "".
  [[nodiscard]] std::string describe_missed_stream();
  void finish_output(const std::string& error);
  void play_segment(const PlayedEvent& event);
  void drop_segment(const PlayerSegment& segment, const std::string& reason);
  void handle_skip(const SkippedEvent& event);
  // Updates the health and the page.
  void record_skip(SegmentNumber segment, const std::string& reason, int segment_count);
  void save_stream_end();
  void drop_stalled_segments(Duration max_lag);
  void begin_shutdown();
  void update_status();
  [[nodiscard]] MonitorSnapshot take_snapshot();

  ViewerConfig viewer_config_;
  ReloadFunction prepare_reload_;
  bool is_shutting_down_ = false;
  bool has_released_media_ = false;
  bool follows_switch_ = false;  // No segment has been released since.
  bool was_refused_ = false;
  bool is_end_saved_ = false;
  bool is_input_unverified_ = false;
  std::optional<TimePoint> exit_deadline_;  // Set once only HLS players delay the exit.
  std::string viewer_error_;                // Ends the run once the file output has written and reported its queue.
  RoleProcess process_;
  StreamControl stream_control_;
  std::optional<HttpOutput> http_output_;
  std::optional<CdnOrigin> cdn_origin_;
  OriginBackfill backfill_;
  std::optional<FileOutput> file_output_;
  Timer status_timer_;
  Timer shutdown_timer_;
  PlaybackReporter reporter_;
  StreamStatusTracker status_tracker_;
  TimePoint delay_warning_time_ = kDistantPast;
  StreamState state_ = StreamState::kConnecting;
  ViewerHealth health_;
  ReleaseGate release_gate_;
  std::optional<HostedViewer> viewer_;
};

}  // namespace braidcast
