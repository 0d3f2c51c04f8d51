// Explains the sessions of one token.
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "audience/audience_report.h"
#include "protocol/reported_skip_reason.h"

namespace braidcast {
namespace {

// A token that a whole audience shares has too many for one page.
constexpr std::size_t kMaxPeriodCount = 50;
constexpr std::size_t kMaxIncidentCount = 50;  // For each period.

constexpr std::int64_t kComparisonWindowMs = 10'000;  // A seeder writes a session's skips at most this often.
// One event may be divided between two windows, so it is less than half.
constexpr double kMinSharedRatio = 0.3;
constexpr std::int64_t kMinSharedCount = 2;
constexpr std::uint32_t kHighLossPpm = 50'000;
constexpr std::uint32_t kHighRttMs = 500;
constexpr std::uint32_t kSlowStartupMs = 5000;

// How many sessions of one stream there were at a time, and how many of them skipped or stalled.
class StreamHistory {
 public:
  StreamHistory(const Sessions& sessions, const std::string& stream_name) {
    for (const SessionPeriod& period : sessions.periods) {
      if (period.record.stream_name != stream_name || !period.has_started) continue;
      begin_times_ms_.push_back(period.begin_time_ms);
      end_times_ms_.push_back(period.end_time_ms);
    }
    std::ranges::sort(begin_times_ms_);
    std::ranges::sort(end_times_ms_);
    for (const Incident& incident : sessions.incidents) {
      const SessionPeriod* period = find_period(sessions.periods, incident);
      if (period == nullptr || period->record.stream_name != stream_name) continue;
      std::vector<std::uint64_t>& ids = session_ids_[incident.unix_time_ms / kComparisonWindowMs];
      if (ids.empty() || ids.back() != incident.session_id) ids.push_back(incident.session_id);
    }
  }

  [[nodiscard]] std::int64_t count_viewers(std::int64_t time_ms) const {
    return (std::ranges::upper_bound(begin_times_ms_, time_ms) - begin_times_ms_.begin()) -
           (std::ranges::lower_bound(end_times_ms_, time_ms) - end_times_ms_.begin());
  }
  // The most in the window of `incident` or in one next to it.
  [[nodiscard]] std::int64_t count_other_affected_viewers(const Incident& incident) const {
    const std::int64_t window = incident.unix_time_ms / kComparisonWindowMs;
    std::int64_t count = 0;
    for (auto entry = session_ids_.lower_bound(window - 1); entry != session_ids_.upper_bound(window + 1); ++entry) {
      const bool is_included = std::ranges::binary_search(entry->second, incident.session_id);
      count = std::max(count, std::ssize(entry->second) - (is_included ? 1 : 0));
    }
    return count;
  }

 private:
  std::vector<std::int64_t> begin_times_ms_;
  std::vector<std::int64_t> end_times_ms_;
  std::map<std::int64_t, std::vector<std::uint64_t>> session_ids_;  // By window, ascending.
};

struct Cause {
  const char* name;
  const char* description;
};

Cause find_cause(const Incident& incident, SessionTransport transport, std::int64_t affected_count,
                 std::int64_t viewer_count) {
  const auto has_reason = [&](auto reason) {
    return incident.skipped_segments > 0 && incident.last_skip_reason == static_cast<std::uint8_t>(reason);
  };
  if (affected_count >= kMinSharedCount &&
      static_cast<double>(affected_count) >= kMinSharedRatio * static_cast<double>(viewer_count)) {
    return {"stream", "many viewers of the stream were affected, so check its encoder, its publisher and the pool"};
  }
  if (has_reason(DeviceSkipReason::kSuspended))
    return {"device", "the fan's device was suspended or too busy to play in time"};
  if (has_reason(DeviceSkipReason::kPlayerStalled)) return {"device", "the fan's player did not read the media"};
  if (has_reason(DeviceSkipReason::kWriteFailed)) return {"device", "the viewer could not write its output"};
  if (incident.loss_ppm >= kHighLossPpm) return {"link", "the fan's link lost many packets"};
  if (incident.rtt_ms >= kHighRttMs) return {"link", "the fan's link had a long round trip"};
  if (has_reason(SkipReason::kCongestion)) {
    // TCP hides its loss, and a viewer cannot tell which end has stalled a connection.
    if (transport == SessionTransport::kWebSocket)
      return {"unknown", "the connections delivered too little, as on a slow or lossy link or from busy seeders"};
    return {"link", "the path to the fan was too slow, congested or lossy for the stream's rate"};
  }
  if (has_reason(SkipReason::kUnpublished))
    return {"unknown", "the viewer learned of no published segment, so either its link or the publisher was down"};
  if (incident.skipped_segments == 0) return {"unknown", "the player waited for media, although the link was good"};
  return {"unknown", "the media did not arrive in time, as after an outage of the fan's link"};
}

// Returns the name of the end and, unless it is normal, a description.
Cause describe_end(const SessionPeriod& period) {
  const ConnectionEnd end = period.record.end;
  const char* name = kConnectionEndNames.at(static_cast<std::size_t>(end)).data();
  if (!period.is_last) return {"continued", nullptr};
  if (end == ConnectionEnd::kExpiredToken) return {name, "the token expired"};
  if (end == ConnectionEnd::kRevokedToken) return {name, "the token was revoked"};
  if (end == ConnectionEnd::kViewerLimit) return {name, "the token had more viewers than its limit"};
  if (period.record.report.is_final) return {"left", nullptr};
  if (end == ConnectionEnd::kShed) return {name, "a full seeder shed the viewer, and no other has heard from it since"};
  if (end == ConnectionEnd::kTimeout) return {name, "the viewer fell silent: it was closed, suspended or cut off"};
  return {"unknown", nullptr};
}

class FanReport {
 public:
  explicit FanReport(const Sessions& sessions) : sessions_(sessions) {}

  AudienceJson describe_period(const SessionPeriod& period) {
    const SessionRecord& record = period.record;
    const QualityReport& report = record.report;
    if (period.has_startup && report.startup_ms >= kSlowStartupMs)
      add_finding(period.begin_time_ms, fmt::format("playing began only after {:.1f} s", report.startup_ms / 1e3));
    const std::int64_t last_time_ms = period.session_start_time_ms + report.age_ms;
    if (period.is_last && !period.has_started) {
      add_finding(last_time_ms,
                  fmt::format("nothing was played in {:.1f} s{}", report.age_ms / 1e3,
                              report.wait_ms == report.age_ms ? ", because the stream had not begun" : ""));
    }
    const Cause end = describe_end(period);
    AudienceJson entry{{"session", fmt::format("{:016x}", report.session_id)},
                       {"stream", record.stream_name},
                       {"transport", kSessionTransportNames.at(static_cast<std::size_t>(report.transport))},
                       {"start_time_ms", period.has_started && !period.has_startup ? period.begin_time_ms
                                                                                   : period.session_start_time_ms},
                       {"end_time_ms", last_time_ms},
                       {"end", end.name},
                       {"startup_ms", period.has_startup ? AudienceJson(report.startup_ms) : AudienceJson()},
                       {"viewer_minutes", report.played_ms / 60e3},
                       {"skipped_segments", report.skipped_segments},
                       {"stalls", report.stalls},
                       {"stall_ms", report.stall_ms},
                       {"mean_loss_ratio", static_cast<double>(report.mean_loss_ppm) / kPartsPerMillion},
                       {"mean_rtt_ms", report.mean_rtt_ms},
                       {"incidents", list_incidents(period)}};
    if (record.address.port != 0) entry["address"] = format_endpoint(record.address);
    if (end.description != nullptr)
      add_finding(is_denial(record.end) ? period.denial_time_ms : last_time_ms, end.description);
    return entry;
  }

  std::vector<std::string> findings;

 private:
  void add_finding(std::int64_t time_ms, std::string_view text) {
    findings.push_back(fmt::format("{}: {}.", format_unix_time(time_ms), text));
  }

  AudienceJson list_incidents(const SessionPeriod& period) {
    AudienceJson entries = AudienceJson::array();
    const std::string& stream_name = period.record.stream_name;
    for (const Incident& incident :
         std::ranges::equal_range(sessions_.incidents, period.record.report.session_id, {}, &Incident::session_id)) {
      if (find_period(sessions_.periods, incident) != &period) continue;
      if (entries.size() == kMaxIncidentCount) {
        add_finding(incident.unix_time_ms, "further skips and stalls of this session are counted but not listed");
        break;
      }
      const StreamHistory& history = histories_.try_emplace(stream_name, sessions_, stream_name).first->second;
      const std::int64_t affected_count = history.count_other_affected_viewers(incident);
      const std::int64_t other_count = std::max(history.count_viewers(incident.unix_time_ms) - 1, affected_count);
      const Cause cause = find_cause(incident, period.record.report.transport, affected_count, other_count);
      const double loss = static_cast<double>(incident.loss_ppm) / kPartsPerMillion;
      const std::string_view reason =
          incident.skipped_segments > 0 ? format_reported_skip_reason(incident.last_skip_reason) : "";
      entries.push_back({{"time_ms", incident.unix_time_ms},
                         {"skipped_segments", incident.skipped_segments},
                         {"stalls", incident.stalls},
                         {"skip_reason", reason.empty() ? AudienceJson() : AudienceJson(reason)},
                         {"loss_ratio", loss},
                         {"rtt_ms", incident.rtt_ms},
                         {"other_viewers", other_count},
                         {"other_affected_viewers", affected_count},
                         {"cause", cause.name}});
      add_finding(incident.unix_time_ms,
                  fmt::format("{} skipped, {} stalled; {} (loss {:.1f}%, round trip {} ms, {} of {} other viewers "
                              "affected)",
                              incident.skipped_segments, incident.stalls, cause.description, loss * 100,
                              incident.rtt_ms, affected_count, other_count));
    }
    return entries;
  }

  const Sessions& sessions_;
  std::map<std::string, StreamHistory> histories_;
};

}  // namespace

AudienceJson make_fan_report(const Sessions& sessions, std::uint64_t token_id) {
  std::vector<const SessionPeriod*> periods;
  for (const SessionPeriod& period : sessions.periods) {
    if (period.record.token_id == token_id) periods.push_back(&period);
  }
  std::ranges::stable_sort(periods, {}, &SessionPeriod::session_start_time_ms);
  FanReport report(sessions);
  AudienceJson entries = AudienceJson::array();
  for (const SessionPeriod* period : std::span(periods).last(std::min(periods.size(), kMaxPeriodCount)))
    entries.push_back(report.describe_period(*period));
  if (periods.empty()) {
    report.findings.emplace_back(
        "These logs have no session of this token. It was not used, the seeders refused it, or the fan reached none.");
  } else if (report.findings.empty()) {
    report.findings.emplace_back("The listed sessions report no skip, no stall, no slow start and no forced end.");
  }
  if (periods.size() > kMaxPeriodCount)
    report.findings.push_back(
        fmt::format("Only the last {} of {} sessions are listed.", entries.size(), periods.size()));
  return {{"token_id", fmt::format("{:016x}", token_id)}, {"findings", report.findings}, {"sessions", entries}};
}

}  // namespace braidcast
