#pragma once

#include "media/outputs/browser_feed.h"
#include "viewer/release_gate.h"
#include "viewer/stream_status.h"
#include "viewer/viewer.h"

namespace braidcast {

// Posts the media of one stream to the page, and what is missing of it. A switch replaces it.
class StreamOutput {
 public:
  // `codec_names` are those of BrowserFeed. `viewer` has switched to the stream.
  StreamOutput(Viewer& viewer, std::vector<std::string> codec_names, Duration live_delay, bool omits_digests);

  // Ignores the events that are not about the stream's media.
  void handle_event(const Event& event);
  StreamState update_state(TimePoint now, const ViewerStatistics& statistics) {
    return status_tracker_.update_status(now, statistics).state;
  }

 private:
  void post_preroll(const PlayedEvent& event);
  void play_segment(const PlayedEvent& event);
  void post_skip(const SkippedEvent& event);

  Viewer& viewer_;
  Secret content_secret_;
  bool omits_digests_;
  ReleaseGate release_gate_;
  BrowserFeed feed_;
  StreamStatusTracker status_tracker_;
};

}  // namespace braidcast
