#pragma once

#include <absl/container/flat_hash_map.h>

#include "webtransport/handshake_order.h"
#include "webtransport/quic_packets.h"

namespace braidcast {

// The Initial packets of the QUIC connections whose handshake has not begun. A connection has one entry, however often
// its client retransmits.
class InitialQueue {
 public:
  struct Entry {
    QuicConnectionId id{};
    Endpoint source;
    InitialPacket initial;
    TrafficClass traffic_class = TrafficClass::kExcess;
    TimePoint arrival_time;        // Of the first datagram.
    std::vector<Bytes> datagrams;  // The latest ones, newest first.
  };

  static constexpr std::size_t kMaxEntryCount = 4096;  // About two seconds of a thread's work.

  // `entry.id` must be new. In a full queue, it can replace an entry of TrafficClass::kExcess.
  void add_entry(Entry entry);
  // Returns whether the connection `id` has an entry.
  bool add_datagram(const QuicConnectionId& id, const Endpoint& source, ByteView datagram);
  // Returns the first entry of `traffic_class`.
  std::optional<Entry> take_entry(TrafficClass traffic_class);
  // Their clients may have given up. One that has not gets a new entry with its next retransmission.
  void remove_expired_entries(TimePoint now);

  [[nodiscard]] std::size_t get_entry_count() const { return indexes_.size(); }

 private:
  Entry remove_entry(std::uint32_t index);

  std::vector<Entry> entries_;
  std::vector<std::uint32_t> free_indexes_;
  absl::flat_hash_map<QuicConnectionId, std::uint32_t> indexes_;
  HandshakeOrder order_;
  IndexedHeap arrival_times_;
  IndexedHeap excess_arrival_times_;  // Those of TrafficClass::kExcess again.
};

}  // namespace braidcast
