#include "stream_output.h"

#include "page_events.h"
#include "viewer/gap_accumulator.h"
#include "viewer/release_guard.h"

namespace braidcast {
namespace {

// The page's thread can drop segments too, so it adds these up and dispatches the sum.
void post_gap(const GapEvent& event) {
  const RoundedGap gap = round_gap(event);
  post_json({{"type", "gap"},
             {"min_duration_ms", gap.min_duration_ms},
             {"max_duration_ms", gap.max_duration_ms ? Json(*gap.max_duration_ms) : Json()}});
}

}  // namespace

StreamOutput::StreamOutput(Viewer& viewer, std::vector<std::string> codec_names, Duration live_delay,
                           bool omits_digests)
    : viewer_(viewer),
      content_secret_(viewer.get_token().content_secret),
      omits_digests_(omits_digests),
      feed_(std::move(codec_names)),
      status_tracker_(read_clock(), live_delay) {}

void StreamOutput::handle_event(const Event& event) {
  if (const auto* played = std::get_if<PlayedEvent>(&event)) {
    play_segment(*played);
  } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
    post_skip(*skipped);
  } else if (const auto* gap = std::get_if<GapEvent>(&event)) {
    post_gap(*gap);
  } else if (const auto* change = std::get_if<LiveDelayEvent>(&event)) {
    post_json({{"type", "live_delay"}, {"live_delay_ms", change->live_delay / 1ms}});
  } else if (std::holds_alternative<StreamEndedEvent>(event)) {
    status_tracker_.record_end();
    post_json({{"type", "ended"}, {"message", ""}});
  }
}

void StreamOutput::post_preroll(const PlayedEvent& event) {
  const PlayerSegment segment = make_player_segment(event, content_secret_);
  post_json({{"type", "preroll"}}, feed_.make_record(segment, read_clock()));
}

void StreamOutput::play_segment(const PlayedEvent& event) {
  if (event.is_preroll) return post_preroll(event);
  PlayerSegment segment = make_player_segment(event, content_secret_);
  const std::string digest = omits_digests_ ? "" : format_hex(compute_sha256(*segment.media));
  if (const auto reason = release_gate_.check_segment(read_clock(), event)) {
    viewer_.report_dropped_segment(segment.duration, format_skip_reason(*reason));
    post_gap(make_exact_gap(segment.duration));
    return post_skip({segment.number, *reason, segment.duration});
  }
  status_tracker_.record_play(std::max(read_clock(), event.deadline - ReleaseGuard::kMinDuration));
  segment.follows_gap = event.follows_gap || release_gate_.follows_skip();
  post_json({{"type", "played"},
             {"segment", segment.number},
             {"size_bytes", segment.media->size()},
             {"sha256", digest},
             {"requiredSegmentCount", release_gate_.get_required_segment_count()}},
            feed_.make_record(segment, read_clock()));
}

void StreamOutput::post_skip(const SkippedEvent& event) {
  status_tracker_.record_skip(read_clock(), event.reason);
  post_json({{"type", "skipped"},
             {"segment", event.segment},
             {"reason", format_skip_reason(event.reason)},
             {"duration_ms", event.duration / 1ms}});
}

}  // namespace braidcast
