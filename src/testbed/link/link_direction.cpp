#include "testbed/link/link_direction.h"

namespace braidcast {

LinkDirection::LinkDirection(Kind kind, const LinkProfile& profile, std::uint64_t seed) : kind_(kind), random_(seed) {
  set_profile(profile);
}

void LinkDirection::set_profile(const LinkProfile& profile) {
  if (kind_ == Kind::kUplink) {
    bottleneck_.configure_queue(profile.uplink, profile.queue_limit, QueueType::kDropTail);
  } else {
    bottleneck_.configure_queue(profile.downlink, profile.queue_limit, profile.downlink_queue_type);
  }
  // The Gilbert model with the given mean loss and mean run length. Independent loss p has runs of 1 / (1 - p), which
  // is the lower limit.
  const double loss_ratio = profile.loss_ratio;
  loss_ratio_after_loss_ = std::max(loss_ratio, 1 - 1 / profile.loss_burst_packets);
  loss_ratio_after_delivery_ = loss_ratio >= 1 ? 1 : loss_ratio * (1 - loss_ratio_after_loss_) / (1 - loss_ratio);
  jitter_ = profile.jitter;
  reorder_ratio_ = profile.reorder_ratio;
  duplicate_ratio_ = profile.duplicate_ratio;
  has_impairments_ = jitter_ > 0ns || reorder_ratio_ > 0 || duplicate_ratio_ > 0;
}

DepartureShift LinkDirection::change_profile(LinkTime now, const LinkProfile& profile) {
  const DepartureShift shift =
      bottleneck_.change_drain_rate(now, kind_ == Kind::kUplink ? profile.uplink : profile.downlink);
  last_exit_time_ = shift.shift_time(last_exit_time_);
  set_profile(profile);
  return shift;
}

Transit LinkDirection::impair_packet(LinkTime departure_time) {
  const LinkTime delay{static_cast<std::int64_t>(static_cast<double>(jitter_.count()) * random_.draw_fraction())};
  last_exit_time_ = std::max(last_exit_time_, departure_time + delay);
  Transit transit{1, last_exit_time_};
  if (reorder_ratio_ > 0 && random_.draw_bernoulli(reorder_ratio_)) transit.exit_time += kReorderDelay;
  if (duplicate_ratio_ > 0 && random_.draw_bernoulli(duplicate_ratio_)) transit.copy_count = 2;
  return transit;
}

void flip_random_bit(MutableByteView payload, Random& random) {
  const std::size_t bit_index = random.draw_index(payload.size() * 8);
  payload[bit_index / 8] ^= 1U << (bit_index % 8);
}

}  // namespace braidcast
