// The boundary between protocol logic and its drivers, the UDP runtime and the simulator. A node performs no I/O, reads
// no clock and draws randomness only from its configuration, so equal inputs give equal outputs.
#pragma once

#include "protocol/events.h"

namespace braidcast {

struct Datagram {
  Endpoint source;
  ByteView payload;                 // Valid during the call only.
  const Part* origin = nullptr;     // If not null, `payload` is one of its packets, passed by reference.
  TimePoint arrival_time = kNever;  // If it is before the call's `now`, the datagram has waited since then.
};

struct PacketSelection {
  const Part* part = nullptr;
  PacketMask packets = 0;
};

// With a Status, this fits one UDP_SEGMENT message.
inline constexpr int kMaxBurstPacketCount = 54;

// Datagrams for one destination, in order: the selected packets by ascending index, then `message` unless it is empty.
struct Burst {
  Endpoint destination;
  std::span<const PacketSelection> selections;
  ByteView message;
};

class NodeOutput {
 public:
  virtual ~NodeOutput() = default;

  // The spans are valid during the call only. Nodes send media only from process_timeouts, and keep the selected parts
  // alive until their next call, so that a driver can batch bursts without touching reference counts.
  virtual void send_burst(const Burst& burst) = 0;
  virtual void emit_event(Event event) = 0;

  void send_message(const Endpoint& destination, ByteView message) { send_burst({destination, {}, message}); }
};

// Each node takes a NodeOutput at construction, which must outlive it. `now` must be non-decreasing across all calls.
class Node {
 public:
  virtual ~Node() = default;

  // Discards a malformed or unauthenticated datagram.
  virtual void receive_datagram(TimePoint now, const Datagram& datagram) = 0;
  // May be called at any time. Afterwards, get_next_timeout is later than `now`.
  virtual void process_timeouts(TimePoint now) = 0;
  // Takes constant time, so that a driver can call it after every input. May be kNever, or in the past.
  [[nodiscard]] virtual TimePoint get_next_timeout() const = 0;
  // Starts an orderly shutdown, which ends with a FinishedEvent.
  virtual void begin_shutdown(TimePoint now) = 0;
};

}  // namespace braidcast
