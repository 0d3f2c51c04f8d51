#include "audience/audience_report.h"

#include <algorithm>
#include <map>

namespace braidcast {
namespace {

constexpr std::int64_t kMaxTimelineStepCount = 600;
constexpr std::int64_t kStartupBinMs = 250;
constexpr std::size_t kStartupBinCount = 40;  // The last has all longer times too.

struct Timeline {
  std::int64_t start_time_ms = 0;
  std::int64_t step_ms = 0;
  std::size_t step_count = 0;

  // A viewer's claims may lie outside the records' times.
  [[nodiscard]] std::size_t find_step(std::int64_t time_ms) const {
    return std::min<std::size_t>(std::max<std::int64_t>(time_ms - start_time_ms, 0) / step_ms, step_count - 1);
  }
};

Timeline make_timeline(const Sessions& sessions) {
  const std::int64_t start_time_ms = sessions.first_time_ms / 1000 * 1000;
  const std::int64_t duration_ms = sessions.last_time_ms - start_time_ms;
  const std::int64_t step_ms = (duration_ms / 1000 / kMaxTimelineStepCount + 1) * 1000;
  return {start_time_ms, step_ms, static_cast<std::size_t>(duration_ms / step_ms + 1)};
}

AudienceJson divide_or_null(double numerator, double denominator) {
  return denominator > 0 ? AudienceJson(numerator / denominator) : AudienceJson();
}

// The figures of some periods, which must be added in the order of their sessions.
class Group {
 public:
  void add_period(const SessionPeriod& period) {
    const QualityReport& report = period.record.report;
    token_ids_.push_back(period.record.token_id);
    if (std::exchange(last_session_id_, report.session_id) != report.session_id) ++session_count_;
    unstarted_count_ += period.is_last && !period.has_started ? 1 : 0;
    if (period.has_started) {
      begin_times_ms_.push_back(period.begin_time_ms);
      end_times_ms_.push_back(std::max(period.end_time_ms, period.begin_time_ms + (period.is_last ? 1 : 0)));
    }
    if (period.has_startup) startup_times_ms_.push_back(report.startup_ms);
    if (report.skipped_segments > 0 && std::exchange(last_skipping_session_id_, report.session_id) != report.session_id)
      ++skipping_count_;
    played_count_ += report.played_segments;
    played_ms_ += report.played_ms;
    skipped_count_ += report.skipped_segments;
    skipped_ms_ += report.skipped_ms;
    stall_count_ += report.stalls;
    stall_ms_ += report.stall_ms;
    const double weight = static_cast<double>(report.played_ms) + report.skipped_ms;
    link_weight_ += weight;
    loss_sum_ += weight * report.mean_loss_ppm / kPartsPerMillion;
    rtt_sum_ms_ += weight * report.mean_rtt_ms;
  }

  // The members after it require this call.
  AudienceJson compute_figures() {
    for (auto* values : {&begin_times_ms_, &end_times_ms_, &startup_times_ms_}) std::ranges::sort(*values);
    std::ranges::sort(token_ids_);
    const auto duplicates = std::ranges::unique(token_ids_);
    token_ids_.erase(duplicates.begin(), duplicates.end());
    std::int64_t peak_count = 0;
    AudienceJson peak_time_ms;
    visit_arrivals([&](std::int64_t time_ms, std::int64_t viewer_count) {
      if (viewer_count > peak_count) std::tie(peak_count, peak_time_ms) = std::pair(viewer_count, time_ms);
    });
    const auto get_startup_percentile = [&](std::size_t percent) {
      const std::size_t count = startup_times_ms_.size();
      return count == 0 ? AudienceJson() : AudienceJson(startup_times_ms_[(count * percent + 99) / 100 - 1]);
    };
    return {{"unique_tokens", token_ids_.size()},
            {"peak_viewers", peak_count},
            {"peak_time_ms", peak_time_ms},
            {"viewer_minutes", static_cast<double>(played_ms_) / 60e3},
            {"sessions", session_count_},
            {"sessions_without_playback", unstarted_count_},
            {"sessions_with_skips", skipping_count_},
            {"played_segments", played_count_},
            {"skipped_segments", skipped_count_},
            {"skip_ratio",
             divide_or_null(static_cast<double>(skipped_count_), static_cast<double>(played_count_ + skipped_count_))},
            {"skipped_ms", skipped_ms_},
            {"stalls", stall_count_},
            {"stall_ms", stall_ms_},
            {"startup_ms",
             {{"p50", get_startup_percentile(50)},
              {"p90", get_startup_percentile(90)},
              {"p99", get_startup_percentile(99)}}},
            {"mean_loss_ratio", divide_or_null(loss_sum_, link_weight_)},
            {"mean_rtt_ms", divide_or_null(rtt_sum_ms_, link_weight_)}};
  }

  // The most viewers at one time within each step.
  [[nodiscard]] std::vector<std::int64_t> count_viewers(const Timeline& timeline) const {
    std::vector<std::int64_t> counts(timeline.step_count);
    for (std::size_t step = 0; step < counts.size(); ++step) {
      const std::int64_t time_ms = timeline.start_time_ms + static_cast<std::int64_t>(step) * timeline.step_ms;
      counts[step] = count_until(begin_times_ms_, time_ms) - count_until(end_times_ms_, time_ms);
    }
    visit_arrivals([&](std::int64_t time_ms, std::int64_t viewer_count) {
      std::int64_t& count = counts[timeline.find_step(time_ms)];
      count = std::max(count, viewer_count);
    });
    return counts;
  }

  [[nodiscard]] std::vector<std::int64_t> count_startups() const {
    std::vector<std::int64_t> counts(kStartupBinCount);
    for (const std::int64_t time_ms : startup_times_ms_)
      ++counts[std::min<std::size_t>(time_ms / kStartupBinMs, kStartupBinCount - 1)];
    return counts;
  }

 private:
  static std::int64_t count_until(const std::vector<std::int64_t>& times_ms, std::int64_t time_ms) {
    return std::ranges::upper_bound(times_ms, time_ms) - times_ms.begin();
  }
  // Calls `visit` with each time at which a period begins, and the number of viewers then.
  void visit_arrivals(const auto& visit) const {
    auto end = end_times_ms_.begin();
    for (auto begin = begin_times_ms_.begin(); begin != begin_times_ms_.end(); ++begin) {
      while (end != end_times_ms_.end() && *end <= *begin) ++end;
      visit(*begin, begin - begin_times_ms_.begin() + 1 - (end - end_times_ms_.begin()));
    }
  }

  std::vector<std::uint64_t> token_ids_;
  std::vector<std::int64_t> begin_times_ms_;
  std::vector<std::int64_t> end_times_ms_;
  std::vector<std::int64_t> startup_times_ms_;
  std::optional<std::uint64_t> last_session_id_;
  std::optional<std::uint64_t> last_skipping_session_id_;
  std::uint64_t session_count_ = 0;
  std::uint64_t unstarted_count_ = 0;
  std::uint64_t skipping_count_ = 0;
  std::uint64_t played_count_ = 0;
  std::uint64_t played_ms_ = 0;
  std::uint64_t skipped_count_ = 0;
  std::uint64_t skipped_ms_ = 0;
  std::uint64_t stall_count_ = 0;
  std::uint64_t stall_ms_ = 0;
  double link_weight_ = 0;
  double loss_sum_ = 0;
  double rtt_sum_ms_ = 0;
};

// A group, and its parts by transport.
struct DividedGroup {
  Group total;
  std::map<SessionTransport, Group> transports;

  void add_period(const SessionPeriod& period) {
    total.add_period(period);
    transports[period.record.report.transport].add_period(period);
  }
  AudienceJson compute_figures() {
    AudienceJson figures = total.compute_figures();
    AudienceJson& parts = figures["transports"] = AudienceJson::object();
    for (auto& [transport, group] : transports)
      parts[kSessionTransportNames.at(static_cast<std::size_t>(transport))] = group.compute_figures();
    return figures;
  }
};

}  // namespace

const SessionPeriod* find_period(std::span<const SessionPeriod> periods, const Incident& incident) {
  const auto session = std::ranges::equal_range(
      periods, incident.session_id, {}, [](const SessionPeriod& period) { return period.record.report.session_id; });
  const auto period = std::ranges::partition_point(
      session, [&](const SessionPeriod& each) { return each.record.report.age_ms < incident.age_ms; });
  return period == session.end() ? nullptr : &*period;
}

AudienceJson make_audience_report(const SessionLogs& logs, std::optional<std::uint64_t> token_id) {
  const Sessions& sessions = logs.sessions;
  const auto is_selected = [&](const SessionPeriod* period) {
    return period != nullptr && (!token_id || period->record.token_id == token_id);
  };
  DividedGroup audience;
  std::map<std::string, DividedGroup> streams;
  for (const SessionPeriod& period : sessions.periods) {
    if (!is_selected(&period)) continue;
    audience.add_period(period);
    streams[period.record.stream_name].add_period(period);
  }
  const Timeline timeline = make_timeline(sessions);
  std::vector<std::uint64_t> skip_counts(timeline.step_count);
  for (const Incident& incident : sessions.incidents) {
    if (!token_id || is_selected(find_period(sessions.periods, incident)))
      skip_counts[timeline.find_step(incident.unix_time_ms)] += incident.skipped_segments;
  }

  AudienceJson report = audience.compute_figures();
  AudienceJson stream_figures = AudienceJson::object();
  AudienceJson stream_viewers = AudienceJson::object();
  for (auto& [name, group] : streams) {
    stream_figures[name] = group.compute_figures();
    stream_viewers[name] = group.total.count_viewers(timeline);
  }
  report["streams"] = std::move(stream_figures);
  if (token_id) report["fan"] = make_fan_report(sessions, *token_id);
  report["records"] = logs.record_count;
  report["damaged_lines"] = logs.damaged_line_count;
  report["timeline"] = {{"start_time_ms", timeline.start_time_ms},
                        {"step_ms", timeline.step_ms},
                        {"viewers", audience.total.count_viewers(timeline)},
                        {"skipped_segments", skip_counts},
                        {"stream_viewers", std::move(stream_viewers)}};
  report["startup_histogram"] = {{"bin_ms", kStartupBinMs}, {"sessions", audience.total.count_startups()}};
  return report;
}

}  // namespace braidcast
