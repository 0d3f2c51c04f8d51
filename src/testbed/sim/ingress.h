#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "testbed/link/reno_flows.h"
#include "testbed/sim/packet_train.h"

namespace braidcast {

// One datagram that has passed a downlink.
struct Delivery {
  static constexpr int kMessageIndex = -1;

  LinkTime time{};
  std::uint32_t slot_index = 0;
  int packet_index = 0;  // In the train's part, or kMessageIndex.
};

// The receiving side of one host. It splits trains into packets, passes them through the downlink in the order of their
// arrival, and yields the remaining ones in the order of their delivery.
class Ingress {
 public:
  Ingress(const World& world, NodeIndex node);
  void set_profile(LinkTime now, const LinkProfile& profile);

  // For a change of the rate of `source`'s uplink.
  void shift_trains(NodeIndex source, const DepartureShift& shift);

  void add_train(const PacketTrain& train, ByteView message);
  // These start to load into the cache what the next add_train writes, and all trains that have yet to arrive.
  void prefetch_free_slot() const;
  void prefetch_trains() const;

  // Returns the next delivery before `horizon`, or null. Every train that arrives before `horizon` must have been
  // added. The result is valid until the next call of add_train or pop_delivery.
  const Delivery* peek_delivery(LinkTime horizon) {
    if (next_delivery_index_ < deliveries_.size()) {
      const Delivery& delivery = deliveries_[next_delivery_index_];
      // Admission lags, so that it handles whole trains. It need not precede a delivery that nothing can pass.
      if (!reorders_packets_ && delivery.time < horizon) return &delivery;
    }
    return admit_arrivals(horizon);
  }
  [[nodiscard]] const PacketTrain& get_train(const Delivery& delivery) const {
    return slots_[delivery.slot_index].train;
  }
  [[nodiscard]] ByteView get_message(const Delivery& delivery) const {
    const Slot& slot = slots_[delivery.slot_index];
    return {slot.message.data(), slot.train.message_size};
  }
  void pop_delivery() { release_slot(deliveries_[next_delivery_index_++].slot_index); }

  // A lower bound on the time of the next delivery.
  [[nodiscard]] LinkTime get_next_time() const;
  [[nodiscard]] const RenoFlows* get_tcp_flows() const { return tcp_flows_.get(); }

 private:
  static constexpr std::uint32_t kNoSlot = UINT32_MAX;
  // Holds the usual Status. A free slot keeps no larger buffer, which would cost each viewer 8 kB.
  static constexpr std::size_t kInlineMessageSize = 96;

  // Holds a train until its last datagram is delivered or dropped.
  struct Slot {
    PacketTrain train;
    PartPointer retained_part;  // Only if a delivery is later than kPartRetentionDuration.
    int reference_count = 0;
    std::uint32_t next_free_index = kNoSlot;
    absl::InlinedVector<std::uint8_t, kInlineMessageSize> message;  // May be longer than the message.

    void retain_part() {
      if (!retained_part) retained_part = train.part->shared_from_this();
    }
  };
  struct Arrival {
    LinkTime time{};
    std::uint64_t order = 0;  // Unique, and independent of the order of the calls of add_train.
    std::uint32_t slot_index = 0;

    bool operator>(const Arrival& other) const { return time != other.time ? time > other.time : order > other.order; }
  };

  const Delivery* admit_arrivals(LinkTime horizon);
  void admit_next_train(LinkTime horizon);
  void admit_datagram(Delivery delivery, DataSize size, Slot& slot);
  void release_slot(std::uint32_t index) {
    Slot& slot = slots_[index];
    if (--slot.reference_count > 0) return;
    slot.retained_part.reset();
    slot.next_free_index = std::exchange(first_free_index_, index);
    if (slot.train.message_size > kInlineMessageSize) slot.message.clear();
  }

  // What add_train uses comes first, to share a cache line.
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals_;
  std::vector<Slot> slots_;
  std::uint32_t first_free_index_ = kNoSlot;
  std::vector<Delivery> deliveries_;  // By time.
  std::size_t next_delivery_index_ = 0;
  bool reorders_packets_ = false;
  std::unique_ptr<RenoFlows> tcp_flows_;
  LinkDirection downlink_;
};

}  // namespace braidcast
