#pragma once

#include "webtransport/packet_keys.h"
#include "webtransport/received_packets.h"
#include "webtransport/reliable_frames.h"

namespace braidcast {

// RFC 9000, Section 12.3. The members that a received packet needs come first.
struct PacketSpace {
  std::int64_t largest_acknowledged_number = -1;
  ReliableFrames reliable_frames;
  ReceivedPackets received_packets;
  std::optional<PacketDecryptor> decryptor;
  std::optional<PacketEncryptor> encryptor;
};

}  // namespace braidcast
