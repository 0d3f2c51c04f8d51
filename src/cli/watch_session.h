#pragma once

#include "media/file_output.h"
#include "media/http_output.h"
#include "runtime/hosted_viewer.h"
#include "runtime/role_process.h"
#include "viewer/release_gate.h"

namespace braidcast {

struct WatchConfig {
  RoleConfig role;
  ViewerConfig viewer;      // The session sets `entropy`.
  std::string output_path;  // "-" for standard output, or empty for none.
  std::optional<HttpOutputConfig> http;
};

// Joins a viewer and its player outputs.
class WatchSession {
 public:
  // Throws UserError.
  explicit WatchSession(const WatchConfig& config);

  // Returns whether the stream ended, or the viewer shut down, with the output written in full.
  bool run_until_finished();

  [[nodiscard]] EventLoop& get_loop() { return process_.get_loop(); }
  [[nodiscard]] ViewerStatistics get_statistics() { return viewer_.get_node().get_statistics(); }
  // Requires `config.http`.
  [[nodiscard]] std::string get_url() const { return http_output_->get_url(); }

 private:
  void handle_event(const Event& event);
  void play_segment(const PlayedEvent& event);
  void report_skip(SegmentNumber segment, const std::string& reason, Duration duration);
  void begin_shutdown();
  void update_page();
  [[nodiscard]] MonitorSnapshot take_snapshot();

  Secret content_secret_;
  RoleProcess process_;
  std::optional<HttpOutput> http_output_;
  std::optional<FileOutput> file_output_;
  Timer page_timer_;
  Timer shutdown_timer_;
  std::uint64_t played_count_ = 0;
  std::uint64_t skipped_count_ = 0;
  TimePoint last_play_time_ = kDistantPast;
  ReleaseGate release_gate_;
  bool is_skipping_ = false;
  HostedViewer viewer_;
};

}  // namespace braidcast
