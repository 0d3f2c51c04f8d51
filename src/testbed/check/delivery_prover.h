// Proves that no protocol could have delivered segments that `recovery` requires.
#pragma once

#include "testbed/check/server_process.h"

namespace braidcast {

// Compares the required segments of each period with what one cut of the network can carry in it. A proof counts media
// bytes alone, from the moment at which each is ingested, with the mean loss, no request and no repair round.
// Delivery takes half of the link's round trip, and half of its shortest one so far: the viewer cannot know how that
// was divided, so one that played any later would violate `live_edge` on a link with all delay in the downlink.
class DeliveryProver {
 public:
  // `timeline` must outlive the prover.
  explicit DeliveryProver(const RunTimeline& timeline);

  // The earliest time at which `viewer` could have a segment, and know that it was published at `publish_time`.
  // It includes the uncertainty of the viewer's clock.
  [[nodiscard]] RecordTime compute_arrival_time(const ViewerProfile& viewer, std::size_t segment_index,
                                                RecordTime publish_time);
  // Adds a segment that `viewer` must play to the demand on the pool.
  void add_requirement(const ViewerProfile& viewer, std::size_t segment_index);
  // Why a set of segments that includes `segment_index` cannot all be played, or an empty string. `required_indexes`
  // are the ascending indexes of those that `viewer` must play. Call it after the last add_requirement.
  [[nodiscard]] std::string find_proof(const ViewerProfile& viewer, std::span<const std::size_t> required_indexes,
                                       std::size_t segment_index);
  // Whether there is a proof for a prefix of `required_indexes`, but none for that prefix without its first segment.
  // A shortage of the whole pool does not count, because it does not show which viewers must skip.
  [[nodiscard]] bool must_skip_first(const ViewerProfile& viewer, std::span<const std::size_t> required_indexes);

 private:
  using PoolDemand = std::map<RecordTime, DataSize>;  // By the time until which seeders must send it.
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
    RecordTime delay{};  // One way, plus the uncertainty of the viewer's clock.
  };
  // The last period in which the pool cannot serve all viewers.
  struct PoolProof {
    std::string text;  // Empty if there is none.
    RecordTime end_time{};
  };

  [[nodiscard]] std::string find_cut_proof(const ViewerProfile& viewer, std::span<const std::size_t> indexes);
  [[nodiscard]] const PoolProof& find_pool_proof(std::span<const std::size_t> indexes);
  [[nodiscard]] RecordTime compute_send_deadline(const ViewerProfile& viewer, std::size_t segment_index) const;
  // What seeders must send for the whole segment to reach `viewer`.
  [[nodiscard]] DataSize compute_sent_size(const ViewerProfile& viewer, std::size_t segment_index);
  [[nodiscard]] RecordTime get_release_time(std::size_t segment_index);
  [[nodiscard]] bool can_release(RecordTime time) const;
  [[nodiscard]] const Capacities& get_capacities(TimeInterval interval);
  [[nodiscard]] Link find_best_link(const ViewerProfile& viewer, TimeInterval interval) const;

  const RunTimeline& timeline_;
  std::vector<ServerProcess> processes_;
  std::vector<PoolDemand> pool_demands_;                                  // By segment index.
  absl::flat_hash_map<std::vector<std::size_t>, PoolProof> pool_proofs_;  // By segment indexes.
  absl::flat_hash_map<std::size_t, RecordTime> release_times_;
  absl::flat_hash_map<std::pair<int, int>, Capacities> capacities_;  // By the period's start and end in milliseconds.
};

}  // namespace braidcast
