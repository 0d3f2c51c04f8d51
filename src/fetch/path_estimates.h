#pragma once

#include <optional>
#include <utility>

#include "fetch/estimate/base_delay.h"
#include "fetch/estimate/loss_estimator.h"
#include "protocol/part.h"

namespace braidcast {

// The outcome of one job.
struct BurstSample {
  TimePoint send_time{};
  PacketMask requested = 0;
  PacketMask received = 0;
  int burst_offset = 0;                     // How many packets of other jobs preceded it in the same burst.
  std::optional<Duration> queue_delay;      // Met by the first packet of the burst.
  std::optional<DataRate> arrival_rate;     // Of packets that left back to back: the rate of the narrowest link.
  bool is_train = false;                    // Its packets left one by one, and `queue_delay` is that of the last.
  bool is_split = false;                    // It left in several bursts.
  bool has_status = true;                   // The Status that follows it has arrived.
  int sender_burst_size = kPacketsPerPart;  // The most packets that its sender lets leave back to back.
};

// By how much the delays of a route have risen, and since when.
struct RouteChange {
  TimePoint time{};
  Duration downlink_increase{};
  Duration uplink_increase{};
};

// What the client has measured of one path.
class PathEstimates {
 public:
  void add_rtt(Duration rtt);
  // For a delay that is the home link's own queue: it adds at most `max_delay` to the round trip.
  void discard_queue_delay(Duration max_delay);
  // `lateness` is how long after its due time a burst began to arrive.
  void add_lateness(Duration lateness);
  // For a sender that gets no bursts to be measured on.
  void decay_lateness() { peak_lateness_ = peak_lateness_ * 7 / 8; }
  // Reports a packet that arrived after its job had timed out.
  void add_spurious_timeout(TimePoint now);
  // Returns the queueing delay. `one_way_delay_us` includes the unknown offset between the clocks, modulo 2^32.
  Duration add_one_way_delay(TimePoint now, std::uint32_t one_way_delay_us);
  // Returns the same without taking a sample.
  [[nodiscard]] Duration compute_queue_delay(std::uint32_t one_way_delay_us) const {
    return downlink_delay_.compute_excess(one_way_delay_us);
  }
  // Takes the sample of a request.
  void add_request_delay(TimePoint now, std::uint32_t delay_us);
  // The queueing delay of the last measured request, and the longest of any.
  [[nodiscard]] Duration get_request_queue_delay() const { return request_queue_delay_; }
  [[nodiscard]] Duration get_max_request_queue_delay() const { return max_request_queue_delay_; }
  // The range of the requests' jitter, which no queue of the downlink disturbs. Successive samples of a uniform
  // distribution differ by a third of its range.
  [[nodiscard]] Duration get_request_jitter() const { return 3 * request_delay_noise_; }
  // Whether the home link drops the tails of bursts, as a full queue does.
  void set_tail_loss(bool has_tail_loss) { has_tail_loss_ = has_tail_loss; }
  // While the home link is buffering, no longer round trip raises the base.
  void set_link_buffering(bool is_buffering) { is_link_buffering_ = is_buffering; }
  // For a sender whose clock may have a new offset.
  void clear_delays();
  // Returns each change once. It is known only a second or two later.
  std::optional<RouteChange> take_route_change() { return std::exchange(route_change_, std::nullopt); }
  // Applies another path's `change` if this path's delay has risen as much, since their routes then share the cause.
  void follow_route_change(const RouteChange& change);
  void add_packets(TimePoint now, int packet_count, int lost_count);
  // Discards the loss beyond the ratio `max_loss`.
  void limit_loss(double max_loss) {
    recent_loss_.limit_loss(max_loss);
    long_term_loss_.limit_loss(max_loss);
  }
  // The arguments are those of the newest Status.
  void add_acknowledgment(std::uint32_t request_sequence, std::uint32_t request_mask);
  // Leaves only the recent requests in get_uplink_loss().
  void restart_uplink_loss();

  [[nodiscard]] Duration get_rtt() const { return rtt_; }
  // The round trip without queueing and jitter.
  [[nodiscard]] Duration get_base_rtt() const { return base_rtt_; }
  // When a request that leaves at `now` arrives without queueing and jitter, on the clock of Status::send_time_us.
  [[nodiscard]] std::optional<std::uint32_t> predict_request_arrival_us(TimePoint now) const;
  // How long after its due time a burst is presumed lost.
  [[nodiscard]] Duration get_timeout_margin() const;
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  [[nodiscard]] const LossEstimator& get_recent_loss() const { return recent_loss_; }
  [[nodiscard]] const LossEstimator& get_long_term_loss() const { return long_term_loss_; }
  // Of the requests.
  [[nodiscard]] const LossEstimator& get_uplink_loss() const { return uplink_loss_; }
  [[nodiscard]] const LossEstimator& get_recent_uplink_loss() const { return recent_uplink_loss_; }
  [[nodiscard]] DataRate get_receive_rate(TimePoint now) const;

 private:
  // Successive samples that have all exceeded the base delay.
  struct Excess {
    TimePoint start_time = kNever;
    Duration min_delay = Duration::max();
  };

  // Returns by how much it has raised the base delay.
  Duration detect_route_change(TimePoint now);
  void raise_base_delays(Duration downlink_increase, Duration uplink_increase);

  Duration rtt_ = 100ms;
  Duration base_rtt_ = rtt_;
  Duration last_rtt_ = rtt_;
  bool has_rtt_ = false;
  bool has_tail_loss_ = false;
  bool is_link_buffering_ = false;
  Duration peak_lateness_ = 30ms;  // Until it is measured: a busy seeder's usual delay.
  TimePoint spurious_timeout_time_ = kDistantPast;
  BaseDelay downlink_delay_;
  BaseDelay uplink_delay_;
  TimePoint excess_start_time_ = kNever;  // Since when all samples have exceeded the base delay.
  std::optional<RouteChange> route_change_;
  Duration queue_delay_{};
  Duration request_queue_delay_{};
  Excess request_excess_;
  Duration request_delay_noise_{};
  Duration max_request_queue_delay_{};
  LossEstimator recent_loss_{120};
  LossEstimator long_term_loss_{2000};
  LossEstimator uplink_loss_{300};
  LossEstimator recent_uplink_loss_{10};
  std::uint32_t request_sequence_ = 0;
  double received_count_ = 0;
  TimePoint received_count_time_{};
};

}  // namespace braidcast
