// Proves that no protocol could have delivered segments that `recovery` requires.
#pragma once

#include "testbed/check/server_process.h"

namespace braidcast {

// Compares the required segments of each period with what one cut of the network can carry in it. A proof counts media
// bytes alone, from the moment at which each is ingested, with the mean loss, no request and no repair round.
class DeliveryProver {
 public:
  // `timeline` must outlive the prover.
  explicit DeliveryProver(const RunTimeline& timeline);

  // The earliest time at which `viewer` could have a segment, and know that it was published at `publish_time`.
  [[nodiscard]] RecordTime compute_arrival_time(const ViewerProfile& viewer, std::size_t segment_index,
                                                RecordTime publish_time);
  // Adds a segment that `viewer` must play to the demand on the pool.
  void add_requirement(const ViewerProfile& viewer, std::size_t segment_index);
  // Why a set of segments that includes `segment_index` cannot all be played, or an empty string. `required_indexes`
  // are the ascending indexes of those that `viewer` must play. Call it after the last add_requirement.
  [[nodiscard]] std::string find_proof(const ViewerProfile& viewer, std::span<const std::size_t> required_indexes,
                                       std::size_t segment_index);

 private:
  // What seeders can deliver in one period.
  struct Capacities {
    DataSize pool;
    DataSize largest_senders;
    DataSize connected_seeders;
  };
  // The best of a viewer's link in one period.
  struct Link {
    DataRate rate;
    double delivery_ratio = 0;
    RecordTime one_way_delay = kNoRecordTime;
  };

  [[nodiscard]] std::string find_cut_proof(const ViewerProfile& viewer, std::span<const std::size_t> indexes);
  [[nodiscard]] RecordTime get_release_time(std::size_t segment_index);
  [[nodiscard]] bool can_release(RecordTime time) const;
  [[nodiscard]] const Capacities& get_capacities(TimeInterval interval);
  [[nodiscard]] Link find_best_link(const ViewerProfile& viewer, TimeInterval interval) const;

  const RunTimeline& timeline_;
  std::vector<ServerProcess> processes_;
  std::vector<DataSize> pool_demands_;  // By segment index, with the viewers' losses.
  absl::flat_hash_map<std::size_t, RecordTime> release_times_;
  absl::flat_hash_map<std::pair<int, int>, Capacities> capacities_;  // By the period's start and end in milliseconds.
};

}  // namespace braidcast
