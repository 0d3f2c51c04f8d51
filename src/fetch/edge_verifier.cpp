#include "fetch/edge_verifier.h"

namespace braidcast {

std::optional<SegmentDescriptor> EdgeVerifier::verify_edge(const Status& status, const Verifier& verifier) {
  const SegmentNumber segment = status.edge.segment;
  const std::optional<IngestRecord>& record = status.ingest_record;
  // A segment proves the earlier ones of its epoch. Senders omit the records of those.
  const SegmentDescriptor& newest = newest_.descriptor;
  if (segment <= newest.segment && (segment >= newest.epoch || !record)) return newest;
  if (!record || record->descriptor.segment != segment || !verify_record(*record, verifier)) return std::nullopt;
  if (segment > newest.segment) newest_ = *record;
  return record->descriptor;
}

}  // namespace braidcast
