#include "fetch/quality_meter.h"

#include <algorithm>

#include "protocol/reported_skip_reason.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

// What the session log lacks of a viewer that crashes.
constexpr Duration kReportInterval = 2s;
// That of the player whose stalls it estimates, as in the `stall_ms` of a scenario's report.
constexpr Duration kPlayerBufferDuration = 200ms;
constexpr auto kSuspendedReason = static_cast<std::uint8_t>(DeviceSkipReason::kSuspended);

std::uint32_t round_count(double value) { return saturate_cast<std::uint32_t>(value + 0.5); }
std::uint32_t round_milliseconds(Duration duration) { return round_count(to_milliseconds(duration)); }

}  // namespace

// A connection that is not open may still belong to the previous stream.
bool takes_reports(const Path& path) {
  return path.is_open() && path.get_connection().value().get_offer().logs_sessions;
}

QualityMeter::QualityMeter(std::uint64_t random_seed, bool has_sessions, NodeOutput& output)
    : output_(output),
      random_(random_seed),
      datagram_transport_(has_sessions ? SessionTransport::kWebTransport : SessionTransport::kUdp) {
  restart_session(kNever);
}

void QualityMeter::restart_session(TimePoint now) {
  session_ = {.report = {.session_id = random_.draw_bits()}, .start_time = now};
}

void QualityMeter::begin_period() {
  ++session_.report.period;
  session_.link_sums = {};
}

void QualityMeter::set_transport(Transport transport) {
  const SessionTransport next = transport == Transport::kWebSocket ? SessionTransport::kWebSocket : datagram_transport_;
  if (std::exchange(transport_, next) != next && session_.report_time != kDistantPast) begin_period();
}

void QualityMeter::record_stream_state(bool has_begun) {
  if (session_.has_stream_begun) return;
  if (session_.awaits_stream) session_.report.wait_ms = round_milliseconds(now_ - session_.start_time);
  session_.awaits_stream = !has_begun;
  session_.has_stream_begun = has_begun;
}

void QualityMeter::add_player_stall(Duration duration, bool is_continuation) {
  session_.player_stalls.count += is_continuation ? 0 : 1;
  session_.player_stalls.duration += std::clamp<Duration>(duration, 0s, 24h);
}

void QualityMeter::emit_event(Event event) {
  if (const auto* played = std::get_if<PlayedEvent>(&event); played != nullptr && !played->is_preroll)
    record_played(*played);
  if (const auto* skip = std::get_if<SkippedEvent>(&event); skip != nullptr && !skip->precedes_start) {
    // A reconnection gives kLate too.
    const bool is_suspended = skip->reason == SkipReason::kLate && skip->follows_pause;
    record_skip(is_suspended ? kSuspendedReason : static_cast<std::uint8_t>(skip->reason), skip->segment_count,
                skip->duration);
  }
  output_.emit_event(std::move(event));
}

void QualityMeter::record_skip(std::uint8_t reason, int segment_count, Duration duration) {
  // kNoKeyframe is the consequence of an earlier skip, whose reason names the cause.
  if (reason != static_cast<std::uint8_t>(SkipReason::kNoKeyframe) || session_.report.skipped_segments == 0)
    session_.report.last_skip_reason = reason;
  session_.report.skipped_segments += segment_count;
  session_.skipped_duration += duration;
}

void QualityMeter::add_dropped_segment(Duration duration, std::string_view reason) {
  if (session_.report.played_segments == 0) return;
  --session_.report.played_segments;
  duration = std::clamp<Duration>(duration, 0s, session_.played_duration);
  session_.played_duration -= duration;
  // The segment was released in time, so the device has delayed it.
  const bool is_suspended = reason == format_skip_reason(SkipReason::kLate);
  record_skip(is_suspended ? kSuspendedReason : parse_reported_skip_reason(reason), 1, duration);
}

void QualityMeter::record_final_refusal(Refusal::Reason reason) {
  ConnectionEnd& denial = session_.report.denial;
  if (reason == Refusal::Reason::kExpiredToken) denial = ConnectionEnd::kExpiredToken;
  if (reason == Refusal::Reason::kRevokedToken) denial = ConnectionEnd::kRevokedToken;
  if (reason == Refusal::Reason::kViewerLimit) denial = ConnectionEnd::kViewerLimit;
}

void QualityMeter::record_played(const PlayedEvent& event) {
  if (session_.report.played_segments++ == 0)
    session_.report.startup_ms = round_milliseconds(now_ - session_.start_time - session_.report.wait_ms * 1ms);
  session_.played_duration += event.segment.commit.duration;

  // A segment that is released early is presented at its deadline.
  const TimePoint play_time = event.deadline == kNever ? now_ : std::max(now_, event.deadline);
  TimePoint& end_time = session_.buffer_end_time;
  if (end_time == kNever || event.follows_gap) {
    end_time = play_time + kPlayerBufferDuration;
  } else if (play_time > end_time) {
    ++session_.estimated_stalls.count;
    session_.estimated_stalls.duration += play_time - end_time;
    end_time = play_time + kPlayerBufferDuration;
  }
  end_time += event.segment.commit.duration;
}

std::optional<QualityReport> QualityMeter::take_due_report(TimePoint now, const Path& path, const FetchState& state,
                                                           bool (*is_usable)(TimePoint, const Path&)) {
  if (now - session_.report_time < kReportInterval || !takes_reports(path) || !is_usable(now, path))
    return std::nullopt;
  const Path* recipient = find_path(state.paths, session_.recipient);
  if (recipient != nullptr && recipient != &path && takes_reports(*recipient) && is_usable(now, *recipient))
    return std::nullopt;
  session_.recipient = path.get_endpoint();
  sample_link(state.senders);
  return take_report(now);
}

bool QualityMeter::select_final_recipient(const Paths& paths) {
  const auto get_priority = [this](const auto& path) {
    return std::tuple(takes_reports(*path), !path->is_suspected(), is_recipient(*path));
  };
  const auto path = std::ranges::max_element(paths, {}, get_priority);
  if (path == paths.end() || !takes_reports(**path)) return false;
  session_.recipient = (*path)->get_endpoint();
  return true;
}

QualityReport QualityMeter::take_report(TimePoint now) {
  session_.report_time = now;
  session_.reported_skip_count = session_.report.skipped_segments;
  return make_report(now);
}

void QualityMeter::sample_link(const PathList& senders) {
  LossEstimator loss(0);
  double rtt_ms = 0;
  for (const Path* path : senders) {
    loss.merge_packets(path->get_estimates().get_recent_loss());
    rtt_ms += to_milliseconds(path->get_rtt()) / static_cast<double>(senders.size());
  }
  if (loss.get_packet_count() == 0) return;
  LinkSums& sums = session_.link_sums;
  sums = {sums.sample_count + 1, sums.loss + loss.get_loss(), sums.rtt_ms + rtt_ms};
  QualityReport& report = session_.report;
  report.loss_ppm = round_count(loss.get_loss() * kPartsPerMillion);
  report.rtt_ms = round_count(rtt_ms);
  report.mean_loss_ppm = round_count(sums.loss / sums.sample_count * kPartsPerMillion);
  report.mean_rtt_ms = round_count(sums.rtt_ms / sums.sample_count);
}

QualityReport QualityMeter::make_report(TimePoint now) const {
  QualityReport report = session_.report;
  report.transport = transport_;
  report.age_ms = round_milliseconds(now - session_.start_time);
  if (session_.awaits_stream) report.wait_ms = report.age_ms;
  report.played_ms = round_milliseconds(session_.played_duration);
  report.skipped_ms = round_milliseconds(session_.skipped_duration);
  // Both may have seen the same stall.
  report.stalls = std::max(session_.estimated_stalls.count, session_.player_stalls.count);
  report.stall_ms = round_milliseconds(std::max(session_.estimated_stalls.duration, session_.player_stalls.duration));
  return report;
}

std::optional<QualityReport> QualityMeter::make_final_report(TimePoint now, const Path& path) const {
  return takes_reports(path) ? std::optional(make_final_report(now)) : std::nullopt;
}

QualityReport QualityMeter::make_final_report(TimePoint now) const {
  QualityReport report = make_report(now);
  report.is_final = true;
  return report;
}

}  // namespace braidcast
