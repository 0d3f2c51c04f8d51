#include "capi/event_queue.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

bool is_played(const ApplicationEvent& event) { return std::holds_alternative<QueuedSegment>(event); }

}  // namespace

void EventQueue::push_event(const Event& event) {
  const std::scoped_lock lock(mutex_);
  if (finished_) return;
  if (const auto* played = std::get_if<PlayedEvent>(&event)) {
    push_segment(*played);
  } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
    push_skip(*skipped);
  } else if (const auto* gap = std::get_if<GapEvent>(&event)) {
    gaps_.add_gap(*gap);
  } else if (const auto* log = std::get_if<LogEvent>(&event)) {
    events_.emplace_back(*log);
  } else if (const auto* change = std::get_if<LiveDelayEvent>(&event)) {
    events_.emplace_back(*change);
  } else if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event)) {
    events_.emplace_back(*renewal);
  } else if (const auto* list = std::get_if<StreamListEvent>(&event)) {
    events_.emplace_back(*list);
  } else if (const auto* finished = std::get_if<FinishedEvent>(&event)) {
    finished_ = *finished;
  }
  if (events_.size() > kMaxUnreadEventCount) skip_unread_events();
  changed_.notify_one();
}

void EventQueue::push_switch_result(SwitchResult result) {
  const std::scoped_lock lock(mutex_);
  if (finished_) return;
  if (result.changes_stream()) {
    std::erase_if(events_, [](const ApplicationEvent& event) {
      return is_played(event) || std::holds_alternative<SkippedRange>(event);
    });
    last_segment_ = 0;
    keyframe_gate_ = KeyframeGate::make_open_gate();
    gaps_ = {};
  }
  events_.emplace_back(std::move(result));
  changed_.notify_one();
}

void EventQueue::push_segment(PlayedEvent event) {
  last_segment_ = event.segment.commit.descriptor.segment;
  if (const auto oldest = std::ranges::find_if(events_, is_played); oldest != events_.end()) {
    const bool is_burst = event.deadline - std::get<QueuedSegment>(*oldest).deadline <= kMaxBurstDuration;
    const Duration unread_duration =
        std::ranges::count_if(events_, is_played) * event.segment.commit.descriptor.target_duration;
    if (unread_duration >= (is_burst ? kMaxUnreadBurstDuration : kMaxUnreadDuration)) skip_unread_events();
  }
  if (!keyframe_gate_.can_play(event.segment.commit.flags)) return drop_segment(event);
  event.follows_gap |= keyframe_gate_.has_break();
  keyframe_gate_.record_played(event.segment.commit.flags);
  events_.emplace_back(QueuedSegment{std::move(event), gaps_.take_gap(last_segment_)});
}

void EventQueue::drop_segment(const PlayedEvent& event) {
  const Commit& commit = event.segment.commit;
  keyframe_gate_.record_break();
  gaps_.add_dropped_media(commit.duration);
  push_skips({commit.descriptor.segment, 1, kStalledReason, commit.duration});
  handle_drop_(commit.duration);
}

// An event for a long gap has its last number. The range must not include the number of an earlier event.
void EventQueue::push_skip(const SkippedEvent& event) {
  const std::uint64_t max_count = event.segment > last_segment_ ? event.segment - last_segment_ : 1;
  const auto count = std::min<std::uint64_t>(event.segment_count, max_count);
  last_segment_ = event.segment;
  push_skips({event.segment + 1 - count, count, format_skip_reason(event.reason), event.duration});
}

void EventQueue::push_skips(const SkippedRange& range) {
  auto* last = events_.empty() ? nullptr : std::get_if<SkippedRange>(&events_.back());
  if (last != nullptr && last->reason == range.reason && last->first + last->count == range.first) {
    last->count += range.count;
    last->duration += range.duration;
  } else {
    events_.emplace_back(range);
  }
}

// Leaves one range per epoch, the answers to the application's requests, and no log message.
void EventQueue::skip_unread_events() {
  for (const ApplicationEvent& event : std::exchange(events_, {})) {
    if (const auto* played = std::get_if<QueuedSegment>(&event)) {
      if (played->gap) gaps_.add_gap(*played->gap);
      drop_segment(*played);
    } else if (const auto* range = std::get_if<SkippedRange>(&event)) {
      push_skips({range->first, range->count, kStalledReason, range->duration});
    } else if (!std::holds_alternative<LogEvent>(event)) {
      events_.push_back(event);
    }
  }
}

std::optional<ApplicationEvent> EventQueue::pop_event(Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto has_event = [this] { return !events_.empty() || finished_; };
  if (timeout < 0s) {
    changed_.wait(lock, has_event);
  } else if (!changed_.wait_for(lock, timeout, has_event)) {
    return std::nullopt;
  }
  if (events_.empty()) return finished_;
  ApplicationEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

}  // namespace braidcast
