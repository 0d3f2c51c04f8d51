#pragma once

#include <braidcast.h>

#include "capi/event_queue.h"
#include "viewer/release_gate.h"

namespace braidcast {

// Turns a viewer's events into those of the C API, on the application's thread. Each result, and what it points to, is
// valid until the next call.
class EventTranslator {
 public:
  // A segment that is read or decrypted after its deadline becomes a skip. Throws UserError for a wrong
  // `content_secret`.
  BraidcastEvent translate_event(const ApplicationEvent& event, const Secret& content_secret);

 private:
  BraidcastEvent translate_segment(const QueuedSegment& played, const Secret& content_secret);
  BraidcastEvent translate_list(const StreamListEvent& list);
  BraidcastEvent attach_message(BraidcastEvent event, std::string_view message);

  ReleaseGate release_gate_;
  GapAccumulator gaps_;
  bool follows_switch_ = false;  // No segment has been played since.
  Bytes media_;
  std::string message_;
  std::vector<StreamListEntry> stream_entries_;
  std::vector<BraidcastStream> streams_;  // Their names point into `stream_entries_`.
};

}  // namespace braidcast
