#include "serve/session_recorder.h"

namespace braidcast {
namespace {

constexpr Duration kIncidentRecordInterval = 10s;
// For one connection, whatever its viewer claims. A switch of streams takes three records.
constexpr double kMaxRecordsPerSecond = 3;
// After this long without a report, the viewer reports to another seeder, or its final report was lost.
constexpr Duration kReportTimeout = 7s;
// The end of a connection that has outlived its reports by this much says nothing about their session.
constexpr Duration kEntryTimeout = 15s;
constexpr Duration kScanInterval = 2s;

}  // namespace

SessionRecorder::~SessionRecorder() {
  for (const auto& [id, entry] : entries_) {
    if (!entry.is_written) sink_->add_record(entry.record);
  }
}

void SessionRecorder::add_report(TimePoint now, Duration unix_time_offset, const Connection& connection,
                                 std::string_view stream_name, const QualityReport& report) {
  if (sink_ == nullptr || connection.role != Claims::Role::kViewer) return;
  const auto [iterator, is_new] = entries_.try_emplace(connection.id);
  Entry& entry = iterator->second;
  SessionRecord& record = entry.record;
  const QualityReport& previous = record.report;
  if (report == previous && !is_new) return;  // A copy of the request.
  const bool is_new_period = is_new || report.session_id != previous.session_id || report.period != previous.period;
  if (is_new_period && !entry.is_written) try_write(now, entry);
  entry.has_new_state |=
      is_new_period || report.is_final || (report.played_segments > 0 && previous.played_segments == 0);
  entry.has_new_incident |= report.skipped_segments != previous.skipped_segments || report.stalls != previous.stalls;
  entry.is_written = false;
  record.unix_time_ms = (now.time_since_epoch() + unix_time_offset) / 1ms;
  record.token_id = connection.session.token_id;
  record.stream_name = stream_name;
  record.address = connection.endpoint;
  record.end = report.denial;
  record.report = report;
  entry.report_time = now;
  const Duration interval = entry.has_new_incident ? kIncidentRecordInterval : kSessionRecordInterval;
  if (entry.has_new_state || now - entry.write_time >= interval) try_write(now, entry);
}

void SessionRecorder::add_late_record(Duration unix_time, SessionRecord record) {
  record.unix_time_ms = unix_time / 1ms;
  if (sink_ != nullptr) sink_->add_record(record);
}

void SessionRecorder::remove_connection(TimePoint now, ConnectionId id, ConnectionEnd end) {
  const auto iterator = entries_.find(id);
  if (iterator == entries_.end()) return;
  Entry& entry = iterator->second;
  if (!entry.record.report.is_final && end != ConnectionEnd::kNone) {
    entry.record.end = end;
    if (is_denial(end)) entry.record.end_delay_ms = static_cast<std::uint32_t>((now - entry.report_time) / 1ms);
    entry.is_written = false;
  }
  if (!entry.is_written) sink_->add_record(entry.record);
  entries_.erase(iterator);
}

void SessionRecorder::write_due_records(TimePoint now) {
  if (now < scan_time_) return;
  scan_time_ = now + kScanInterval;
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    const auto current = iterator++;
    Entry& entry = current->second;
    const bool is_incident_due = entry.has_new_incident && now - entry.write_time >= kIncidentRecordInterval;
    if (!entry.is_written && (entry.has_new_state || is_incident_due || now - entry.report_time >= kReportTimeout))
      try_write(now, entry);
    if (entry.is_written && now - entry.report_time >= kEntryTimeout) entries_.erase(current);
  }
}

void SessionRecorder::try_write(TimePoint now, Entry& entry) {
  if (entry.write_budget.is_exhausted(now)) return;
  entry.write_budget.add_event(now, kMaxRecordsPerSecond);
  entry.write_time = now;
  entry.is_written = true;
  entry.has_new_state = entry.has_new_incident = false;
  sink_->add_record(entry.record);
}

}  // namespace braidcast
