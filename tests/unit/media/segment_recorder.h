#pragma once

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "media/input_event.h"
#include "media/ts/packet.h"

namespace braidcast {

struct RecordedSegment {
  TimePoint ingest_time{};
  TimePoint end_time{};
  Bytes media;
  SegmentFlags flags;
  Duration duration{};
  Duration gap{};  // Before it.
};

// Collects input events as a publisher would receive them.
struct SegmentRecorder {
  TimePoint now{};
  std::optional<RecordedSegment> open_segment;
  std::vector<RecordedSegment> segments;
  std::map<std::size_t, InputBreak> breaks;  // By the index of the next segment.
  std::vector<Duration> gaps;                // Their estimates above 0.
  Duration pending_gap{};                    // Since the last finished segment.
  std::vector<std::size_t> damaged_indexes;  // Of `segments`, once for each InputLoss.
  std::string log;
  std::string error;

  void record_event(const InputEvent& event) {
    if (const auto* chunk = std::get_if<MediaChunk>(&event)) {
      if (!open_segment) open_segment = RecordedSegment{.ingest_time = chunk->ingest_time};
      append_bytes(open_segment->media, chunk->media);
    } else if (const auto* end = std::get_if<SegmentEnd>(&event)) {
      segments.push_back({open_segment.value().ingest_time, now, std::move(open_segment->media), end->flags,
                          end->duration, std::exchange(pending_gap, {})});
      open_segment.reset();
    } else if (const auto* gap = std::get_if<InputBreak>(&event)) {
      if (open_segment) throw std::logic_error("InputBreak inside a segment");
      breaks.emplace(segments.size(), *gap);
      if (gap->duration > 0s) gaps.push_back(gap->duration);
      pending_gap += gap->duration;
    } else if (std::holds_alternative<InputLoss>(event)) {
      damaged_indexes.push_back(segments.size());
    } else if (const auto* entry = std::get_if<LogEvent>(&event)) {
      log += (entry->level == LogEvent::Level::kWarning ? "warning: " : "") + entry->message + '\n';
    } else if (const auto* finished = std::get_if<FinishedEvent>(&event)) {
      error = finished->error;
    }
  }

  InputEventHandler make_handler() {
    return [this](const InputEvent& event) { record_event(event); };
  }

  [[nodiscard]] Bytes join_media() const {
    Bytes media;
    for (const RecordedSegment& segment : segments) append_bytes(media, segment.media);
    if (open_segment) append_bytes(media, open_segment->media);
    return media;
  }

  // One letter per segment: K starts with a keyframe, D is also a discontinuity, d is only that, and - is neither.
  [[nodiscard]] std::string format_flags() const {
    std::string text;
    for (const RecordedSegment& segment : segments) {
      text += "-KdD"[(segment.flags.starts_with_keyframe ? 1 : 0) + (segment.flags.is_discontinuity ? 2 : 0)];
    }
    return text;
  }
};

}  // namespace braidcast
