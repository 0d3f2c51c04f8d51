#pragma once

#include "common/units.h"

namespace braidcast {

// What a viewer's reliable connections deliver together, and how late. TCP hides loss, which shows only as delay.
class DeliveryEstimator {
 public:
  // `packet_count` is the viewer's total, and `due_time` when its oldest unfinished job became due, or kNever.
  void update_rate(TimePoint now, std::uint64_t packet_count, TimePoint due_time);
  // `delay` is from the time at which a job was due until its last packet.
  void add_job_delay(Duration delay);

  // Bytes per time in which a job was due. That is the link's rate if the link is the limit, and otherwise no less than
  // what the viewer has asked for. Before the first samples, it is what TCP's slow start delivers.
  [[nodiscard]] DataRate get_rate(Duration rtt) const;
  [[nodiscard]] Duration get_mean_delay() const { return mean_delay_; }
  // How long a live connection may be silent beyond its round trip `rtt`.
  [[nodiscard]] Duration get_max_stall(Duration rtt) const;

 private:
  double delivered_bytes_ = 0;
  double busy_seconds_ = 0;
  double initial_weight_ = 1;
  std::uint64_t packet_count_ = 0;
  TimePoint update_time_ = kDistantPast;
  TimePoint packet_time_ = kDistantPast;
  Duration mean_delay_{};
  Duration delay_deviation_{};
  int job_count_ = 0;
};

}  // namespace braidcast
