#pragma once

#include <array>
#include <optional>

#include "common/indexed_heap.h"
#include "protocol/transport_budget.h"

namespace braidcast {

// A transport whose handshakes wait until their thread has CPU time for them.
class HandshakeSource {
 public:
  virtual ~HandshakeSource() = default;

  [[nodiscard]] virtual bool has_waiting_handshake() const = 0;
  // Advances the first handshake of `traffic_class`. Returns false if there is none, or the cap has no budget for it.
  virtual bool run_handshake(TimePoint now, TrafficClass traffic_class) = 0;
};

// The waiting handshakes of one transport, by index. Those within their address's share are served oldest first. Of the
// excess ones, the newest is first, because under a flood the oldest time out before they are complete.
class HandshakeOrder {
 public:
  // A handshake that `is_answered` precedes those of its class whose ClientHello has not been computed.
  void add_handshake(std::uint32_t index, TrafficClass traffic_class, TimePoint start_time, bool is_answered) {
    const bool is_excess = traffic_class == TrafficClass::kExcess;
    const TimePoint priority = is_excess ? TimePoint{-start_time.time_since_epoch()} : start_time;
    heaps_[is_excess ? 1 : 0].set_time(index, is_answered ? priority - kAnsweredOffset : priority);
  }
  void remove_handshake(std::uint32_t index) {
    for (IndexedHeap& heap : heaps_) heap.remove_index(index);
  }

  [[nodiscard]] bool is_empty() const { return heaps_[0].is_empty() && heaps_[1].is_empty(); }
  [[nodiscard]] std::optional<std::uint32_t> find_first_index(TrafficClass traffic_class) const {
    const IndexedHeap& heap = heaps_[traffic_class == TrafficClass::kExcess ? 1 : 0];
    return heap.is_empty() ? std::nullopt : std::optional(heap.get_first_index());
  }

 private:
  static constexpr Duration kAnsweredOffset = 1h;  // Above the duration of any handshake.

  std::array<IndexedHeap, 2> heaps_;  // TrafficClass::kUnauthenticated and kExcess.
};

}  // namespace braidcast
