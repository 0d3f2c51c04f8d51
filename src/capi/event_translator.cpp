#include "capi/event_translator.h"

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
  if (commit.flags.is_discontinuity || played.follows_gap || release_gate_.follows_skip()) {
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

BraidcastEvent EventTranslator::attach_message(BraidcastEvent event, std::string_view message) {
  message_ = message;
  event.message = message_.c_str();
  return event;
}

}  // namespace braidcast
