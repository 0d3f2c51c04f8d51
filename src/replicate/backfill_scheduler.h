// Fetches the segments behind the live edge for a seeder, part by part, from whichever senders announce them.
//
// Parts are requested by priority, then fewest holders first, then by the segment's score. A sender orders the jobs of
// all its clients by the first two, so a redundant job waits in its queue until it is idle or the job is canceled.
#pragma once

#include "fetch/job_table.h"
#include "replicate/backfill_segment.h"

namespace braidcast {

class BackfillScheduler {
 public:
  BackfillScheduler(const FetchState& state, Paths& paths, Downloads& downloads, JobTable& jobs)
      : state_(state), paths_(paths), downloads_(downloads), jobs_(jobs) {}

  // Replaces the segments to fetch, which are newest first and have no other download.
  void set_segments(std::vector<BackfillSegment> segments);
  // Ends, moves and adds jobs. Returns when it must be called again.
  TimePoint update_jobs(TimePoint now);

 private:
  // One part, and the senders that announce it.
  struct Candidate {
    SegmentNumber segment = 0;
    int part_index = 0;
    PacketMask packets = 0;  // Not yet stored.
    JobPriority priority = JobPriority::kSpareCopy;
    PathList sources;
    int holder_count = 0;
    double score = 0;
  };

  Download& add_download(SegmentNumber segment);
  // Returns whether the job is over.
  bool try_finish_job(TimePoint now, Path& path, const PendingJob& job);
  // In the order in which they are requested.
  [[nodiscard]] std::vector<Candidate> find_candidates(TimePoint now) const;
  // Cancels the jobs for `candidate` that another seeder now fetches, or that another job would deliver sooner.
  void cancel_obsolete_jobs(TimePoint now, const Candidate& candidate, bool may_change_source);
  // `missing_count` is the number of packets that all but the spare copies still need.
  void request_part(TimePoint now, const Candidate& candidate, int missing_count);

  const FetchState& state_;
  Paths& paths_;
  Downloads& downloads_;
  JobTable& jobs_;
  std::vector<BackfillSegment> segments_;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace braidcast
