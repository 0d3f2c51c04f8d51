// The checker's own decoder of the few fields that it needs, written from docs/protocol.md. It checks no MAC, and each
// function returns an empty result for any other kind of datagram.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "protocol/part.h"

namespace braidcast {

struct ObservedJob {
  std::uint16_t id = 0;
  int packet_count = 0;
  Duration send_delay{};
};

struct ObservedRequest {
  std::uint64_t connection_id = 0;
  absl::InlinedVector<ObservedJob, 40> jobs;
  absl::InlinedVector<std::uint16_t, 8> canceled_job_ids;
};

struct ObservedClock {
  SegmentNumber epoch = 0;
  StreamTime time{};
};

inline bool is_media_packet(ByteView payload) { return payload.size() == kPacketSize && payload[0] == 1; }

std::optional<PacketHeader> observe_media_header(ByteView payload);
std::optional<ObservedRequest> observe_request(ByteView payload);
// From a Welcome.
std::optional<DataRate> observe_advertised_cap(ByteView payload);
// From a Status.
std::optional<ObservedClock> observe_clock(ByteView payload);
// The newest segment of which a Status says that its sender holds a part, that of a Welcome's commit, or 0.
SegmentNumber observe_edge_segment(ByteView payload);

}  // namespace braidcast
