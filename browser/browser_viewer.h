#pragma once

#include "page_events.h"
#include "stream_output.h"

namespace braidcast {

// The inverse of Viewer::format_address. Throws a UserError.
Endpoint parse_address(const std::string& text);
// `name` is "webtransport" or "websocket".
Transport parse_transport(std::string_view name);

// Drives one Viewer in a browser's worker, and posts its events and its status to the page.
class BrowserViewer : private NodeOutput {
 public:
  // `options` are the ViewerOptions of types.d.ts.
  explicit BrowserViewer(const Json& options);

  Viewer& get_viewer() { return viewer_; }
  // `config` is the PageConfig of types.d.ts.
  void set_seeders(const Json& config);
  void switch_stream(std::string_view name);
  // Returns the time until the next call is due.
  Duration process_timeouts();

 private:
  void send_burst(const Burst& burst) override;
  void emit_event(Event event) override;
  void post_stream_list(const StreamListEvent& event);
  void post_status(TimePoint now);

  ViewerConfig config_;
  std::vector<std::string> codec_names_;
  bool omits_digests_;
  Viewer viewer_;
  std::optional<StreamOutput> output_;  // None while the viewer is idle.
  TimePoint status_time_ = kDistantPast;
  TimePoint list_request_time_ = kNever;  // Of the unanswered request.
  TimePoint list_time_ = kDistantPast;
};

}  // namespace braidcast
