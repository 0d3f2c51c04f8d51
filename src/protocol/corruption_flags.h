// Evidence of corruption that does not pass through the seeder that it concerns. A viewer sends a CorruptionReport to
// its other senders, which forward it to the publisher in their heartbeats. The publisher's corruption flags return the
// same way to all viewers. See journal/dishonest-seeders.md.
#pragma once

#include <vector>

#include "common/endpoint.h"
#include "protocol/wire.h"

namespace braidcast {

struct ForwardedReport {
  Endpoint seeder;  // The one that sent a corrupt packet.
  std::uint32_t reporter_tag = 0;
  float utilization = 0;  // Of the forwarding server, as in a ServerLoad.

  bool operator==(const ForwardedReport&) const = default;
};

inline constexpr int kMaxForwardedReportCount = 4;
using ForwardedReports = std::vector<ForwardedReport>;

inline constexpr int kMaxCorruptionFlagCount = 8;  // They fit in place of an epoch record or a member record.
// The tags of the seeders that the publisher has found to corrupt packets.
using CorruptionFlags = std::vector<std::uint64_t>;

// Long enough that a corrupting seeder cannot find an address with the tag of an honest one.
[[nodiscard]] std::uint64_t compute_seeder_tag(const Endpoint& seeder);
// Equal for all ports of an IPv4 address or of an IPv6 /64 prefix.
[[nodiscard]] std::uint32_t compute_reporter_tag(Endpoint viewer);

// Each list is its message's last field before the MAC, and is absent if it is empty.
void write_forwarded_reports(WireWriter& writer, const ForwardedReports& reports);
void read_forwarded_reports(WireReader& reader, ForwardedReports& reports);
void write_corruption_flags(WireWriter& writer, const CorruptionFlags& corruption_flags);
void read_corruption_flags(WireReader& reader, CorruptionFlags& corruption_flags);

}  // namespace braidcast
