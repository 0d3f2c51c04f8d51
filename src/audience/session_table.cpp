#include "audience/session_table.h"

#include <algorithm>
#include <span>

namespace braidcast {
namespace {

constexpr std::array kCounters{&QualityReport::played_segments,  &QualityReport::played_ms,
                               &QualityReport::skipped_segments, &QualityReport::skipped_ms,
                               &QualityReport::stalls,           &QualityReport::stall_ms};

// A viewer that is denied everywhere exits within this time. One that reports for longer had other seeders.
constexpr std::int64_t kMaxDenialDelayMs = 5000;

// Of copies of one report, the earliest has the best time.
auto get_recency(const SessionRecord& record) {
  const QualityReport& report = record.report;
  return std::tuple(report.age_ms, report.is_final, report.played_segments, record.end, -record.unix_time_ms);
}

// Replaces `value` by its increase over `total`, which it advances. A viewer's claims may decrease.
void subtract_total(std::uint32_t& value, std::uint32_t& total) {
  const std::uint32_t next_total = std::max(value, total);
  value = next_total - std::exchange(total, next_total);
}

// One seeder's clock dates the whole session, so that its periods never overlap.
void divide_session(std::span<SessionPeriod> periods) {
  const SessionRecord& newest = periods.back().record;
  const std::int64_t start_time_ms = newest.unix_time_ms - newest.report.age_ms;
  QualityReport totals;
  for (SessionPeriod& period : periods) {
    QualityReport& report = period.record.report;
    period.has_started = report.played_segments > 0;
    period.has_startup = period.has_started && totals.played_segments == 0;
    period.session_start_time_ms = start_time_ms;
    period.begin_time_ms =
        start_time_ms + std::max<std::int64_t>(totals.age_ms, std::int64_t{report.wait_ms} + report.startup_ms);
    totals.age_ms = std::max(totals.age_ms, report.age_ms);
    period.end_time_ms = std::max(period.begin_time_ms, start_time_ms + totals.age_ms);
    for (const auto counter : kCounters) subtract_total(report.*counter, totals.*counter);
  }
  periods.back().is_last = true;
}

void subtract_incidents(std::span<Incident> incidents) {
  Incident totals;
  for (Incident& incident : incidents) {
    if (incident.session_id != totals.session_id) totals = {incident.session_id};
    subtract_total(incident.skipped_segments, totals.skipped_segments);
    subtract_total(incident.stalls, totals.stalls);
  }
}

}  // namespace

void SessionTable::add_record(const SessionRecord& record) {
  const QualityReport& report = record.report;
  Shard& shard = get_shard(report.session_id);
  const std::lock_guard lock(shard.mutex);
  shard.first_time_ms = std::min(shard.first_time_ms, record.unix_time_ms);
  shard.last_time_ms = std::max(shard.last_time_ms, record.unix_time_ms);

  SessionRecord& newest = shard.periods.try_emplace({report.session_id, report.period}, record).first->second;
  if (get_recency(record) > get_recency(newest)) newest = record;
  if (is_denial(record.end)) {
    Denial& latest = shard.denials[{report.session_id, record.token_id}];
    latest = std::max(latest, {std::int64_t{report.age_ms} + record.end_delay_ms, record.end});
  }

  if (report.skipped_segments == 0 && report.stalls == 0) return;
  const Incident incident{report.session_id, record.unix_time_ms, report.age_ms, report.skipped_segments,
                          report.stalls,     report.loss_ppm,     report.rtt_ms, report.last_skip_reason};
  Incident& earliest =
      shard.incidents.try_emplace({report.session_id, report.skipped_segments, report.stalls}, incident).first->second;
  if (std::pair(incident.age_ms, incident.unix_time_ms) < std::pair(earliest.age_ms, earliest.unix_time_ms))
    earliest = incident;
}

// A denial of its last token ends the session, even if the viewer has then closed its connection to another seeder.
void SessionTable::apply_denial(SessionPeriod& last_period) {
  SessionRecord& record = last_period.record;
  const auto& denials = get_shard(record.report.session_id).denials;
  const auto denial = denials.find({record.report.session_id, record.token_id});
  if (denial == denials.end() || record.report.age_ms > denial->second.age_ms + kMaxDenialDelayMs) return;
  record.end = denial->second.end;
  last_period.denial_time_ms = last_period.session_start_time_ms + denial->second.age_ms;
}

Sessions SessionTable::extract_sessions() && {
  Sessions sessions{.first_time_ms = INT64_MAX};
  auto& [periods, incidents, first_time_ms, last_time_ms] = sessions;
  for (Shard& shard : shards_) {
    first_time_ms = std::min(first_time_ms, shard.first_time_ms);
    last_time_ms = std::max(last_time_ms, shard.last_time_ms);
    const auto period_count = std::ssize(periods);
    for (auto& [key, record] : std::exchange(shard.periods, {})) periods.push_back({std::move(record)});
    std::ranges::sort(periods.begin() + period_count, periods.end(), {}, [](const SessionPeriod& period) {
      return std::pair(period.record.report.session_id, period.record.report.period);
    });
    const auto incident_count = std::ssize(incidents);
    for (const auto& [key, incident] : std::exchange(shard.incidents, {})) incidents.push_back(incident);
    std::ranges::sort(incidents.begin() + incident_count, incidents.end(), {}, [](const Incident& incident) {
      return std::tuple(incident.session_id, incident.skipped_segments, incident.stalls);
    });
  }
  first_time_ms = std::min(first_time_ms, last_time_ms);
  for (auto begin = periods.begin(), end = begin; begin != periods.end(); begin = end) {
    while (end != periods.end() && end->record.report.session_id == begin->record.report.session_id) ++end;
    divide_session({begin, end});
    apply_denial(*std::prev(end));
  }
  subtract_incidents(incidents);
  return sessions;
}

}  // namespace braidcast
