#include "capi/event_translator.h"

#include <cmath>

#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

std::uint64_t round_to_milliseconds(Duration duration) {
  return std::chrono::round<std::chrono::milliseconds>(duration).count();
}

}  // namespace

BraidcastEvent EventTranslator::translate_event(const ApplicationEvent& event, const Secret& content_secret) {
  if (const auto* played = std::get_if<QueuedSegment>(&event)) return translate_segment(*played, content_secret);
  if (const auto* range = std::get_if<SkippedRange>(&event)) {
    return attach_message({.type = BRAIDCAST_EVENT_SKIPPED,
                           .segment = range->first,
                           .segment_count = range->count,
                           .duration_ms = round_to_milliseconds(range->duration)},
                          range->reason);
  }
  if (const auto* log = std::get_if<LogEvent>(&event))
    return attach_message({.type = BRAIDCAST_EVENT_LOG}, log->message);
  if (const auto* list = std::get_if<StreamListEvent>(&event)) return translate_list(*list);
  if (const auto* change = std::get_if<LiveDelayEvent>(&event))
    return attach_message(
        {.type = BRAIDCAST_EVENT_LIVE_DELAY, .duration_ms = round_to_milliseconds(change->live_delay)}, "");
  if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event)) {
    return attach_message(
        {.type = renewal->error.empty() ? BRAIDCAST_EVENT_TOKEN_RENEWED : BRAIDCAST_EVENT_RENEWAL_FAILED},
        renewal->error);
  }
  if (const auto* result = std::get_if<SwitchResult>(&event)) {
    if (!result->error.empty()) return attach_message({.type = BRAIDCAST_EVENT_SWITCH_FAILED}, result->error);
    if (result->changes_stream()) {
      release_gate_ = {};
      gaps_ = {};
      follows_switch_ = true;
    }
    return attach_message({.type = BRAIDCAST_EVENT_SWITCHED}, result->stream_name);
  }
  const std::string& error = std::get<FinishedEvent>(event).error;
  return attach_message({.type = error.empty() ? BRAIDCAST_EVENT_END : BRAIDCAST_EVENT_ERROR}, error);
}

BraidcastEvent EventTranslator::translate_segment(const QueuedSegment& played, const Secret& content_secret) {
  decrypt_segment(played.segment, content_secret, media_);
  const Commit& commit = played.segment.commit;
  BraidcastEvent event{.type = BRAIDCAST_EVENT_SKIPPED,
                       .segment = commit.descriptor.segment,
                       .segment_count = 1,
                       .duration_ms = round_to_milliseconds(commit.duration)};
  if (played.gap) gaps_.add_gap(*played.gap);
  if (const std::optional<SkipReason> reason = release_gate_.check_segment(read_clock(), played)) {
    gaps_.add_dropped_media(commit.duration);
    return attach_message(event, format_skip_reason(*reason));
  }
  event.type = BRAIDCAST_EVENT_PLAYED;
  event.media = media_.data();
  event.media_size = media_.size();
  if (commit.flags.starts_with_keyframe) event.flags |= BRAIDCAST_FLAG_KEYFRAME;
  if (commit.flags.is_unverified) event.flags |= BRAIDCAST_FLAG_UNVERIFIED;
  if (std::exchange(follows_switch_, false) || commit.flags.is_discontinuity || played.follows_gap ||
      release_gate_.follows_skip()) {
    event.flags |= BRAIDCAST_FLAG_DISCONTINUITY;
  }
  if (const std::optional<GapEvent> gap = gaps_.take_gap(event.segment)) {
    const RoundedGap rounded_gap = round_gap(*gap);
    event.flags |= BRAIDCAST_FLAG_GAP;
    event.min_gap_duration_ms = rounded_gap.min_duration_ms;
    event.max_gap_duration_ms = rounded_gap.max_duration_ms.value_or(-1);
  }
  return attach_message(event, "");
}

BraidcastEvent EventTranslator::translate_list(const StreamListEvent& list) {
  if (!list.error.empty()) return attach_message({.type = BRAIDCAST_EVENT_LIST_FAILED}, list.error);
  stream_entries_ = list.streams;
  streams_.clear();
  for (const StreamListEntry& entry : stream_entries_) {
    streams_.push_back({.name = entry.name.c_str(),
                        .is_live = entry.is_live ? 1U : 0U,
                        .bitrate_kbps = static_cast<std::uint32_t>(std::lround(entry.media_rate.to_mbps() * 1000))});
  }
  return attach_message(
      {.type = BRAIDCAST_EVENT_STREAM_LIST, .streams = streams_.data(), .stream_count = streams_.size()}, "");
}

BraidcastEvent EventTranslator::attach_message(BraidcastEvent event, std::string_view message) {
  message_ = message;
  event.message = message_.c_str();
  return event;
}

}  // namespace braidcast
