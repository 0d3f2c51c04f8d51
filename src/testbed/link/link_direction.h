// The link model, one endpoint at a time. A packet from A to B passes, in order:
//   1. A's uplink, a LinkDirection;
//   2. half of the `rtt` of A's LinkProfile, of their PathProfile and of B's LinkProfile, and the PathProfile's loss;
//   3. B's downlink, a LinkDirection.
// No step shares state with another, so each may run in its own thread or process.
#pragma once

#include "common/bytes.h"
#include "common/random.h"
#include "testbed/link/bottleneck.h"

namespace braidcast {

inline constexpr Duration kReorderDelay = 10ms;

struct Transit {
  int copy_count = 0;  // 0 if the packet is lost, 2 if it is duplicated.
  LinkTime exit_time{};
};

struct LinkCounters {
  std::int64_t packet_count = 0;
  std::int64_t queue_drop_count = 0;
  DataSize offered_size;
};

// One direction of an access link: the bottleneck, then random loss, jitter, reordering and duplication. A packet that
// is lost at random has used the bottleneck.
class LinkDirection {
 public:
  enum class Kind : std::uint8_t { kUplink, kDownlink };

  LinkDirection(Kind kind, const LinkProfile& profile, std::uint64_t seed);
  // Queued packets leave at the new rate. The caller must apply the result to their exit times.
  DepartureShift change_profile(LinkTime now, const LinkProfile& profile);
  void set_trace(TracedLink link) { bottleneck_.set_trace(std::move(link)); }

  // `size` includes the IP header. `now` must be non-decreasing.
  [[gnu::always_inline]] Transit transmit_packet(LinkTime now, DataSize size) {
    ++counters_.packet_count;
    counters_.offered_size += size;
    const LinkTime departure_time = bottleneck_.enqueue_packet(now, size);
    if (departure_time == kLinkNever) {
      ++counters_.queue_drop_count;
      return {};
    }
    if (loss_ratio_after_delivery_ > 0) {
      was_lost_ = random_.draw_bernoulli(was_lost_ ? loss_ratio_after_loss_ : loss_ratio_after_delivery_);
      if (was_lost_) return {};
    }
    return has_impairments_ ? impair_packet(departure_time) : Transit{1, departure_time};
  }

  [[nodiscard]] const Bottleneck& get_bottleneck() const { return bottleneck_; }
  [[nodiscard]] const LinkCounters& get_counters() const { return counters_; }

 private:
  void set_profile(const LinkProfile& profile);
  Transit impair_packet(LinkTime departure_time);

  Kind kind_;
  bool was_lost_ = false;
  bool has_impairments_ = false;
  Random random_;
  LinkCounters counters_;
  double loss_ratio_after_delivery_ = 0;
  double loss_ratio_after_loss_ = 0;
  LinkTime jitter_{};
  LinkTime last_exit_time_ = -kLinkNever;
  double reorder_ratio_ = 0;
  double duplicate_ratio_ = 0;
  Bottleneck bottleneck_;
};

// The `corrupt` fault. Requires a payload that is not empty.
void flip_random_bit(MutableByteView payload, Random& random);

}  // namespace braidcast
