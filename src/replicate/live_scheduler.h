#pragma once

#include "common/random.h"
#include "fetch/job_table.h"

namespace braidcast {

// Fetches the segments at the live edge for a seeder, as fast as its sources allow. The origin gets jobs ahead of time,
// and a peer only for the parts that it has announced.
class LiveScheduler {
 public:
  LiveScheduler(const FetchState& state, JobTable& jobs, std::uint64_t random_seed)
      : state_(state), jobs_(jobs), random_(random_seed) {}

  // Returns when to call again if no job ends before.
  TimePoint schedule_jobs(TimePoint now);

 private:
  // Best first.
  [[nodiscard]] PathList rank_sources();
  void request_standing_jobs(TimePoint now, const Path& origin, const Download& download);
  void request_missing_packets(TimePoint now, const Download& download);
  void request_part(TimePoint now, const Download& download, int part_index, PacketMask packets,
                    const PathList& sources);
  TimePoint request_commit(TimePoint now, const Download& download);
  void request_packets(TimePoint now, const Path& path, const Download& download, int part_index, PacketMask packets,
                       int request_copy_count);

  const FetchState& state_;
  JobTable& jobs_;
  Random random_;
};

}  // namespace braidcast
