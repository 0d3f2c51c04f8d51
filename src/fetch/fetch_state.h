#pragma once

#include "common/random.h"
#include "fetch/download.h"
#include "fetch/rate_controller.h"
#include "fetch/stream_profile.h"

namespace braidcast {

using PathList = absl::InlinedVector<Path*, 12>;

// The timeout margin of a repair at a sender near its capacity, which serves repairs ahead of its queue.
inline constexpr Duration kRepairMargin = 60ms;
// The largest repair that a seeder serves ahead of its queue, in packets.
inline constexpr int kMaxPriorityRepairCount = 8;

// What the fetcher's components share: the range allocator, the repair planner and the job monitor.
struct FetchState {
  FetchState(const FetchPolicy& fetch_policy, bool is_seeder, std::uint64_t random_seed)
      : policy(fetch_policy),
        is_replica(is_seeder),
        rate_controller(fetch_policy.rate_control, ~random_seed),
        random(random_seed) {}

  // Recomputes `senders`, `rtt`, `timeout_margin` and `round_duration`.
  void update_senders();
  // How many times a request must be sent to fail with a probability below `failure_probability`.
  [[nodiscard]] int compute_request_copy_count(double failure_probability, bool is_last_round = false) const;
  // How many requests in succession can still be answered by `deadline`.
  [[nodiscard]] int compute_round_count(TimePoint now, TimePoint deadline) const;
  // The repair rounds of a segment that is fetched as it is ingested. Requires a download.
  [[nodiscard]] int count_live_rounds() const;
  // Whether `download` misses more than random loss takes, so that the windows request it like a first transmission.
  [[nodiscard]] bool needs_windowed_repair(const Download& download) const;
  // How long a first transmission from `start_time` may take and still leave `repair_round_count` rounds.
  [[nodiscard]] Duration get_remaining_time(const Download& download, TimePoint start_time,
                                            int repair_round_count) const;
  // The packets of `download` in jobs that are not due yet, or that wait in a sender's queue.
  [[nodiscard]] int count_unsent_packets(TimePoint now, const Download& download) const;
  // Whether at least half of the senders are saturated, so that the pool is, and extra requests only add to that.
  [[nodiscard]] bool is_pool_saturated() const;
  // The loss ratio of `path`, shrunk toward that of the home link as far as the samples allow.
  [[nodiscard]] double estimate_loss(const Path& path) const;

  // Removes the jobs for `segment`, and returns whether a sender must be told.
  bool drop_jobs(TimePoint now, SegmentNumber segment);
  void abandon_download(TimePoint now, Download& download);
  // Updates the estimates that follow whole segments, when a viewer has played or skipped `download`.
  void record_outcome(TimePoint now, const Download& download);
  void request_packets(Path& path, Download& download, int part_index, PacketMask packets, TimePoint send_time,
                       int request_copy_count, Duration train_interval = {});

  FetchPolicy policy;
  bool is_replica;  // The client is a seeder, which fetches without pacing.
  Paths paths;
  Downloads downloads;
  StreamProfile profile;
  RateController rate_controller;

  Random random;
  std::int64_t requested_count = 0;        // Packets, in all jobs so far.
  double request_ratio = 1;                // Packets requested per packet needed, over the latest complete segments.
  TimePoint overload_time = kDistantPast;  // When a fetched segment last failed in a saturated pool.
  SegmentNumber newest_epoch = 0;
  SegmentNumber newest_segment = 0;  // The newest that is known to exist.

  bool is_paced = false;               // The LinkPacer requests all media.
  bool has_small_senders = false;      // Their caps are near or below the stream's rate.
  bool is_windowed = false;            // The WindowAllocator plans the first transmissions.
  bool has_lost_all_jobs = false;      // The last sender failed with jobs that no other could take over.
  PathList senders;                    // The paths that may get new jobs.
  Duration max_rtt = Duration::max();  // A path that takes longer is not waited for.
  Duration shortest_rtt{};
  Duration rtt{};             // The longest of the senders'.
  Duration timeout_margin{};  // The median of the paths'.
  Duration round_duration{};  // From a request until the next can follow its failure.
};

}  // namespace braidcast
