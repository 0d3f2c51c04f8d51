#pragma once

#include "common/random.h"
#include "fetch/backlog_cutoff.h"
#include "fetch/download.h"
#include "fetch/estimate/link_model.h"
#include "fetch/stream_profile.h"

namespace braidcast {

using PathList = absl::InlinedVector<const Path*, 12>;

// The timeout margin of a repair at a sender near its capacity, which serves repairs ahead of its queue.
inline constexpr Duration kRepairMargin = 60ms;

// What the client knows. The Fetcher owns it, and all other classes read it through a const reference.
struct FetchState {
  FetchState(const FetchPolicy& fetch_policy, std::uint64_t random_seed)
      : policy(fetch_policy), link(fetch_policy.rate_control, random_seed) {}

  // Also computes the round trips, `timeout_margin` and `round_duration`.
  void set_senders(const PathList& usable_paths);
  // How many requests in succession can still be answered by `deadline`.
  [[nodiscard]] int compute_round_count(TimePoint now, TimePoint deadline) const;
  // Whether at least half of the senders are saturated, so that the pool is, and extra requests only add to that.
  [[nodiscard]] bool is_pool_saturated() const;
  // Whether a new viewer would not start at `time` if it omits a later segment. It chose its first segment before an
  // overflow of its bursts lowered the rate.
  [[nodiscard]] bool can_defer_start(TimePoint time) const {
    return time < latest_start_time && link.may_have_shallow_queue();
  }
  // The loss ratio of `path`, shrunk toward that of the home link as far as the samples allow.
  [[nodiscard]] double estimate_loss(const Path& path) const;

  // Updates the estimates that follow whole segments, when a viewer has played or skipped `download`.
  void record_outcome(TimePoint now, const Download& download);

  FetchPolicy policy;
  Paths paths;
  Downloads downloads;
  StreamProfile profile;
  LinkModel link;
  BacklogCutoff backlog_cutoff;

  double request_ratio = 1;  // Packets requested per packet needed, over the latest complete segments.
  SegmentNumber newest_epoch = 0;
  SegmentNumber newest_segment = 0;  // The newest that is known to exist.

  TimePoint latest_start_time = kDistantPast;
  bool has_played = false;
  bool has_skipped_last = false;  // The last segment that was removed was incomplete.

  PathList senders;                    // The paths that may get new jobs.
  Duration max_rtt = Duration::max();  // A path that takes longer is not waited for.
  Duration shortest_rtt{};
  Duration rtt{};             // The longest of the senders'.
  Duration pool_delay{};      // See compute_pool_delay.
  Duration timeout_margin{};  // The median of the paths'.
  Duration round_duration{};  // From a request until the next can follow its failure.
};

// A seeder's senders: the open paths without any sign of failure.
void select_healthy_senders(FetchState& state);
// A viewer's senders: the healthy paths of normal delay, and worse ones as far as the stream needs them.
void select_usable_senders(FetchState& state);

}  // namespace braidcast
