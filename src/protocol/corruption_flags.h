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

inline constexpr int kMaxCorruptionFlagCount = 8;  // They fit in place of an epoch record.
// The tags of the seeders that the publisher has found to corrupt packets.
using CorruptionFlags = std::vector<std::uint64_t>;

// Long enough that a corrupting seeder cannot find an address with the tag of an honest one.
[[nodiscard]] std::uint64_t compute_seeder_tag(const Endpoint& seeder);
// Equal for all ports of an IPv4 address or of an IPv6 /64 prefix.
[[nodiscard]] std::uint32_t compute_reporter_tag(Endpoint viewer);

// Each list is an extension, and is absent if it is empty. The readers are for WireReader::read_extensions.
void write_forwarded_reports(WireWriter& writer, const ForwardedReports& reports);
bool read_forwarded_reports(ExtensionType type, WireReader& value, ForwardedReports& reports);
void write_corruption_flags(WireWriter& writer, const CorruptionFlags& corruption_flags);
bool read_corruption_flags(ExtensionType type, WireReader& value, CorruptionFlags& corruption_flags);

}  // namespace braidcast
