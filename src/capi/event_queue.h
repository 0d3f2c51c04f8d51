#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "viewer/gap_accumulator.h"
#include "viewer/keyframe_gate.h"

namespace braidcast {

// Consecutive segments that are skipped for one reason.
struct SkippedRange {
  SegmentNumber first = 0;
  std::uint64_t count = 0;
  std::string_view reason;
  Duration duration{};
};

// A gap is part of its segment's event, because that segment can still become a skip.
struct QueuedSegment : PlayedEvent {
  std::optional<GapEvent> gap;
};

// Answers a switch. Unless it has failed, the later segments are of `stream_name`.
struct SwitchResult {
  std::string stream_name;
  Secret content_secret{};
  std::string error;
  bool is_same_stream = false;  // A new start would repeat its newest segments.

  [[nodiscard]] bool changes_stream() const { return error.empty() && !is_same_stream; }
};

using ApplicationEvent = std::variant<QueuedSegment, SkippedRange, LogEvent, FinishedEvent, SwitchResult,
                                      TokenRenewalEvent, StreamListEvent, LiveDelayEvent>;

// Passes a viewer's events to the application's thread. An application that stops reading neither blocks the viewer
// nor grows the queue: its unread segments become skips, and playback resumes at a keyframe.
class EventQueue {
 public:
  static constexpr Duration kMaxUnreadDuration = 4s;
  // The limit for a burst: segments that an encoder delivers at once, whose deadlines lie within kMaxBurstDuration.
  static constexpr Duration kMaxUnreadBurstDuration = 64s;
  static constexpr Duration kMaxBurstDuration = 1s;
  static constexpr std::size_t kMaxUnreadEventCount = 1024;
  static constexpr std::string_view kStalledReason = "player_stalled";

  // push_event calls `handle_drop` with the duration of each played segment that becomes a skip.
  explicit EventQueue(std::function<void(Duration)> handle_drop = [](Duration) {})
      : handle_drop_(std::move(handle_drop)) {}

  void push_event(const Event& event);
  // A successful one discards the unread segments and skips.
  void push_switch_result(SwitchResult result);
  // Waits without a limit if `timeout` is negative. A FinishedEvent is the last, and is never removed.
  std::optional<ApplicationEvent> pop_event(Duration timeout);

 private:
  void push_segment(PlayedEvent event);
  void push_skip(const SkippedEvent& event);
  void push_skips(const SkippedRange& range);
  void drop_segment(const PlayedEvent& event);
  void skip_unread_events();

  std::function<void(Duration)> handle_drop_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<ApplicationEvent> events_;
  std::optional<FinishedEvent> finished_;
  SegmentNumber last_segment_ = 0;  // Of the viewer's latest played or skipped event.
  KeyframeGate keyframe_gate_ = KeyframeGate::make_open_gate();
  GapAccumulator gaps_;
};

}  // namespace braidcast
