#pragma once

#include "protocol/messages.h"

namespace braidcast {

// Checks the edges that a viewer's senders announce against the publisher's ingest records.
class EdgeVerifier {
 public:
  // Returns the signed descriptor of `status.edge`, or of a later segment. Returns std::nullopt if the sender has
  // announced a segment without proof, which an honest one never does. Requires an edge.
  std::optional<SegmentDescriptor> verify_edge(const Status& status, const Verifier& verifier);
  // For Request::known_segment.
  [[nodiscard]] SegmentNumber get_known_segment() const { return newest_.descriptor.segment; }
  [[nodiscard]] const IngestRecord& get_newest_record() const { return newest_; }

 private:
  IngestRecord newest_;
};

}  // namespace braidcast
