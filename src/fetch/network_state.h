#pragma once

#include "fetch/estimate/link_model.h"
#include "fetch/host_delay_monitor.h"
#include "fetch/host_overload_control.h"
#include "fetch/path.h"
#include "fetch/policy.h"
#include "fetch/reliable/delivery_estimator.h"
#include "fetch/reliable/outstanding_window.h"

namespace braidcast {

using PathList = absl::InlinedVector<const Path*, 12>;

// The timeout margin of a repair at a sender near its capacity, which serves repairs ahead of its queue.
inline constexpr Duration kRepairMargin = 60ms;

// The rounds that the repairs of one segment usually take. A segment loses a few packets at 0.5%. At 5%, one round of
// copies cannot replace them all.
constexpr double count_repair_rounds(double loss) { return loss > 0.05 ? 2.5 : loss > 0.005 ? 1.5 : 0.5; }

// What a client knows of the network: its senders and its home link. It does not depend on the stream.
struct NetworkState {
  NetworkState(const FetchPolicy& fetch_policy, std::uint64_t random_seed)
      : policy(fetch_policy), overload_control(~random_seed), link(fetch_policy.rate_control, random_seed) {}

  // Also computes the round trips, `timeout_margin` and `round_duration`.
  void set_senders(const PathList& usable_paths);
  // How many requests in succession can still be answered by `deadline`.
  [[nodiscard]] int compute_round_count(TimePoint now, TimePoint deadline) const;
  // Whether at least half of the senders are saturated, so that the pool is, and extra requests only add to that.
  [[nodiscard]] bool is_pool_saturated() const;
  // Whether the client's own host lacks CPU time, or is on time only because the client omits segments.
  [[nodiscard]] bool is_host_overloaded() const { return host.is_saturated() || overload_control.is_backing_off(); }
  // Whether the rest of `job` is presumed to wait in the home link's queue, however overdue it is. On a buffering link,
  // only a datagram that has overtaken a job shows its loss.
  [[nodiscard]] bool is_queued_on_link(const Path& path, const PendingJob& job) const;
  // The same for the answer that `path` owes.
  [[nodiscard]] bool is_answer_queued(const Path& path) const;
  // Whether a Status may be old when it arrives, from the home link's queue or from a retransmission.
  [[nodiscard]] bool may_delay_statuses() const { return has_reliable_senders || link.is_variable(); }
  // The loss ratio of `path`, shrunk toward that of the home link as far as the samples allow.
  [[nodiscard]] double estimate_loss(const Path& path) const;

  FetchPolicy policy;
  Paths paths;
  HostDelayMonitor host;
  HostOverloadControl overload_control;
  LinkModel link;
  // These two replace `link` while `has_reliable_senders`.
  DeliveryEstimator delivery;
  OutstandingWindow window;

  PathList senders;                    // The paths that may get new jobs.
  bool has_reliable_senders = false;   // Most of them are, so the classes of reliable/ choose the jobs.
  Duration max_rtt = Duration::max();  // A path that takes longer is not waited for.
  Duration shortest_rtt{};
  Duration rtt{};             // The longest of the senders'.
  Duration pool_delay{};      // See compute_pool_delay.
  Duration timeout_margin{};  // The median of the paths'.
  Duration round_duration{};  // From a request until the next can follow its failure.
};

// A seeder's senders: the open paths without any sign of failure.
void select_healthy_senders(NetworkState& state);
// A viewer's senders: the healthy paths of normal delay, and worse ones as far as `stream_rate` needs them.
void select_usable_senders(NetworkState& state, DataRate stream_rate);

}  // namespace braidcast
