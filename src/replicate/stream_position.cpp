#include "replicate/stream_position.h"

#include <algorithm>

namespace braidcast {

void StreamPosition::observe_epoch_record(const EpochRecord& record) {
  if (record.epoch >= epoch) epoch_record = record;
  observe_epoch(record.epoch, record.previous_epoch_last_segment);
}

void StreamPosition::observe_descriptor(const SegmentDescriptor& descriptor) {
  observe_epoch(descriptor.epoch, descriptor.previous_epoch_last_segment);
  if (descriptor.epoch == epoch) next_segment = std::max(next_segment, descriptor.segment + 1);
}

void StreamPosition::observe_ingest_record(const IngestRecord& record) {
  if (!ingest_record || record.descriptor.segment > ingest_record->descriptor.segment) ingest_record = record;
  observe_descriptor(record.descriptor);
}

void StreamPosition::observe_commit(const Commit& commit) {
  observe_descriptor(commit.descriptor);
  if (commit.descriptor.segment > get_newest_commit_segment()) newest_commit = commit;
}

bool StreamPosition::needs_epoch_report(TimePoint now, const EpochReport& epoch_report) const {
  const auto is_higher = [&](const auto& record) { return record && record->descriptor.epoch > epoch; };
  return now >= next_epoch_report_time && (is_higher(epoch_report.commit) || is_higher(epoch_report.ingest_record));
}

bool StreamPosition::accept_epoch_report(TimePoint now, const EpochReport& epoch_report, const Verifier& verifier) {
  next_epoch_report_time = now + kMinEpochReportInterval;
  const auto is_forged = [&](const auto& record) { return record && !verify_record(*record, verifier); };
  if (is_forged(epoch_report.commit) || is_forged(epoch_report.ingest_record)) return false;
  if (epoch_report.commit) observe_commit(*epoch_report.commit);
  if (epoch_report.ingest_record) observe_ingest_record(*epoch_report.ingest_record);
  return true;
}

void StreamPosition::add_evidence(Heartbeat& heartbeat, bool includes_open_segment) const {
  if (epoch == 0) heartbeat.earlier_segment = earlier_segment;
  heartbeat.epoch_record = epoch_record;
  heartbeat.newest_commit = newest_commit;
  const bool is_proven = (epoch_record && epoch_record->epoch == epoch) || get_newest_commit_segment() >= epoch;
  const bool has_open_segment = ingest_record && ingest_record->descriptor.segment > get_newest_published_segment();
  if (!is_proven || (includes_open_segment && has_open_segment)) heartbeat.ingest_record = ingest_record;
}

SegmentNumber StreamPosition::get_newest_published_segment() const {
  return std::max(get_newest_commit_segment(), previous_epoch_last_segment);
}

SegmentNumber StreamPosition::get_newest_commit_segment() const {
  return newest_commit ? newest_commit->descriptor.segment : 0;
}

bool StreamPosition::has_stream_ended() const {
  return newest_commit && newest_commit->flags.is_end_of_stream && newest_commit->descriptor.epoch == epoch;
}

void StreamPosition::observe_epoch(SegmentNumber observed_epoch, SegmentNumber previous_segment) {
  if (observed_epoch <= epoch) return;
  epoch = next_segment = observed_epoch;
  previous_epoch_last_segment = previous_segment;
}

}  // namespace braidcast
