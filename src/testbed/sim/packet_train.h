#pragma once

#include <bit>

#include "protocol/part.h"
#include "testbed/link/bottleneck.h"
#include "testbed/sim/addressing.h"

namespace braidcast {

// How long after a train's arrival its source keeps the part alive. A downlink that holds it longer takes a reference.
inline constexpr LinkTime kPartRetentionDuration = 2s;

// Datagrams that left one uplink back to back: packets of one part, then a message. They are one event until they reach
// the receiver's downlink. Times are those of arrival there.
struct PacketTrain {
  NodeIndex source = 0;
  NodeIndex destination = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint32_t sequence = 0;  // Per source. Orders trains that arrive at the same time.

  const Part* part = nullptr;  // The source's ShardContext keeps it alive.
  PacketMask packets = 0;      // Those that have yet to arrive. The first and the last are not lost.
  PacketMask lost_packets = 0;
  PacketMask corrupt_packets = 0;
  LinkTime packet_time{};  // Of the first of `packets`.
  LinkTime packet_spacing{};

  LinkTime message_time{};
  std::uint32_t message_size = 0;   // 0 if there is no message.
  std::uint32_t path_delay_us = 0;  // From the uplink to the downlink.

  [[nodiscard]] LinkTime get_next_time() const { return packets != 0 ? packet_time : message_time; }

  // For a change of the uplink's rate. The packets stay evenly spaced between the first and the last.
  void shift_departures(const DepartureShift& shift) {
    const Duration delay{path_delay_us};
    const auto shift_arrival = [&](LinkTime time) { return shift.shift_time(time - delay) + delay; };
    const int interval_count = std::popcount(packets) - 1;
    const LinkTime last_time = shift_arrival(packet_time + packet_spacing * interval_count);
    packet_time = shift_arrival(packet_time);
    if (interval_count > 0) packet_spacing = (last_time - packet_time) / interval_count;
    message_time = shift_arrival(message_time);
  }
};

// Trains on their way from one shard to another. It keeps its capacity, because memory that one thread allocates and
// another frees makes them contend for the allocator's locks.
struct alignas(64) Mailbox {  // Different threads write adjacent mailboxes.
  std::vector<PacketTrain> trains;
  Bytes messages;  // Those of `trains`, concatenated.
};

}  // namespace braidcast
