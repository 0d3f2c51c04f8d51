#pragma once

#include <cmath>

namespace braidcast {

// A packet loss ratio over about the last `memory_packet_count` packets.
class LossEstimator {
 public:
  explicit LossEstimator(double memory_packet_count) : memory_packet_count_(memory_packet_count) {}

  void add_packets(int packet_count, int lost_count) {
    const double decay = memory_packet_count_ / (memory_packet_count_ + packet_count);
    packet_count_ = (packet_count_ + packet_count) * decay;
    lost_count_ = (lost_count_ + lost_count) * decay;
  }

  // Pools the packets of both, without forgetting any.
  void merge_packets(const LossEstimator& other) {
    packet_count_ += other.packet_count_;
    lost_count_ += other.lost_count_;
  }
  void limit_loss(double max_loss) { lost_count_ = std::fmin(lost_count_, packet_count_ * max_loss); }
  void clear_packets() { packet_count_ = lost_count_ = 0; }

  // Shrinks toward `prior_loss`, which weighs as much as `prior_packet_count` packets.
  [[nodiscard]] double get_loss(double prior_loss = 0, double prior_packet_count = 1e-9) const {
    return (lost_count_ + prior_loss * prior_packet_count) / (packet_count_ + prior_packet_count);
  }

  [[nodiscard]] double get_packet_count() const { return packet_count_; }

  // The standard error of get_loss() for independent losses at the ratio `loss`.
  [[nodiscard]] double get_standard_error(double loss) const {
    return std::sqrt(loss * (1 - loss) / (packet_count_ + 1));
  }

 private:
  double memory_packet_count_;
  double packet_count_ = 0;
  double lost_count_ = 0;
};

}  // namespace braidcast
