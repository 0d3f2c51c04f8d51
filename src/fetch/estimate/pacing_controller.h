#pragma once

#include <array>

#include "fetch/estimate/link_capacity_estimator.h"
#include "fetch/path_estimates.h"

namespace braidcast {

// Bursts for this long after a change of the limits were planned under the old ones.
inline constexpr Duration kPlanningHorizon = 200ms;

// What the LinkModel knows of the home link.
struct LinkState {
  DataRate stream_rate;
  double random_loss = 0;  // The loss ratio that no rate avoids.
  std::optional<LinkCapacity> capacity;
  DataRate burst_rate;  // Without a capacity: the rate at which bursts have passed, or 0.
  bool is_buffering = false;
  bool has_shallow_queue = false;
  bool has_own_overflow = false;  // Bursts lose their tails, and no other flow is known to cause that.

  // The rate of the stream and its repairs.
  [[nodiscard]] DataRate get_demand() const { return stream_rate / (1 - random_loss); }
};

struct LinkRates {
  DataRate link_rate;      // What the link carries when no other flow uses it, as far as that is known.
  DataRate expected_rate;  // At which a backlog arrives. Above 0.
  DataRate pacing_rate;    // At which bursts may follow each other. Above 0.
};

// The only controller of the viewer's total rate. It paces at the capacity. Within the error of that estimate, or
// without one, it searches: the rate rises while the link delivers it, and falls to the delivery rate when it causes
// loss or a queue. See journal/fading-links.md.
class PacingController {
 public:
  // Of the demand. It leaves room for the Statuses on the narrowest link to which `recovery` applies. Only the heavy
  // loss of an overflow takes the search below it.
  static constexpr double kMinRateFactor = 1.2;

  enum class Overflow : std::uint8_t {
    kNone,
    kOwn,
    kShared,  // It has continued below the rate that the link delivered, so other flows cause it.
  };

  void add_packet(TimePoint now);
  Overflow add_burst(TimePoint now, const BurstSample& sample, const LinkState& link);
  // Forgets a high rate, when bursts turn out to overflow the link.
  void restart_search(TimePoint now, DataRate demand);
  // Takes back an overload since `change_time`, when the link's delay or random loss turns out to have risen then.
  void discard_overload(TimePoint change_time);
  void discard_overflow() { overflow_time_ = kDistantPast; }

  [[nodiscard]] LinkRates compute_rates(TimePoint now, const LinkState& link) const;

 private:
  struct Window {
    TimePoint start_time = kNever;  // When the burst before its first one ended.
    TimePoint first_send_time = kNever;
    TimePoint last_send_time = kNever;
    int packet_count = 0;
    int received_count = 0;
    Duration min_queue_delay = Duration::max();
    Duration max_queue_delay{};
    bool ends_with_train = false;

    [[nodiscard]] double get_loss() const { return 1 - static_cast<double>(received_count) / packet_count; }
  };

  [[nodiscard]] bool is_far_from_limit(TimePoint now, const Window& window) const;
  [[nodiscard]] bool has_excess_loss(TimePoint now, const Window& window, double random_loss) const;
  Overflow detect_overflow(TimePoint now, const Window& window, const LinkState& link);
  void update_search(TimePoint now, const Window& window, const LinkState& link);
  [[nodiscard]] bool has_overflow_limit(TimePoint now) const;
  [[nodiscard]] DataRate compute_peak_delivery_rate() const;

  Window window_;
  LossEstimator run_loss_{200};  // Of packets that follow a lost one. An overflow takes tails, which do not count.
  DataRate rate_;
  std::optional<DataRate> carried_rate_;  // In the last window.
  Duration lasting_delay_{};              // The part of the queueing delay that is other flows', or a longer route's.
  Duration own_delay_{};
  bool is_restarting_ = false;          // The current window is the first since restart_search.
  bool is_overloaded_ = false;          // In the last window.
  bool has_heavy_loss_ = false;         // In the last window.
  std::array<int, 5> packet_counts_{};  // The arrivals in the latest intervals, newest first.
  TimePoint interval_end_time_ = kDistantPast;
  TimePoint overflow_time_ = kDistantPast;
  TimePoint overload_time_ = kDistantPast;
  TimePoint first_overload_time_ = kDistantPast;  // Of those that are remembered.
  DataRate previous_rate_;                        // Before that.
};

}  // namespace braidcast
