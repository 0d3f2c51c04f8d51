// The pending jobs of one connection: when each becomes due, and which of them form the next burst.
#pragma once

#include "common/prefetch.h"
#include "protocol/node.h"
#include "serve/replay_filters.h"
#include "serve/segment_window.h"

namespace braidcast {

struct JobSchedule {
  TimePoint due_deadline = kNever;     // Of the most urgent due job. Orders the connections.
  TimePoint oldest_due_time = kNever;  // Of the due job that has waited longest.
  TimePoint next_due_time = kNever;    // Of the other jobs, except those that wait for content.
  bool is_waiting_for_content = false;
  JobPriority priority = JobPriority::kSpareCopy;  // Of the most urgent due job.
};

struct BurstPlan {
  absl::InlinedVector<PacketSelection, kStatusJobCount> selections;
  int packet_count = 0;
  const Commit* commit = nullptr;  // That of a commit job.
  // The jobs that the burst completes, ascending. If there is none, it is the start of the job at `split_job_index`.
  absl::InlinedVector<int, kStatusJobCount> job_indexes;
  int split_job_index = 0;
  TimePoint due_time = kNever;  // Of the job that has waited longest.
};

class JobList {
 public:
  // Ignores a repeated job, and any job while the list is full.
  void add_job(TimePoint now, const Job& job, const std::optional<RequestTiming>& timing);
  // Also prevents the job from being added later, because requests may be reordered.
  void cancel_job(JobId id);
  // After a delay that the client's own path has caused, which earns no priority and is not the server's backlog.
  void restart_waiting_times(TimePoint now) {
    for (PendingJob& job : jobs_) job.due_time = std::max(job.due_time, now);
  }
  void discard_jobs() { jobs_.clear(); }
  void set_pacing_rate(DataRate rate) { pacing_rate_ = rate; }
  // Whether jobs are ordered by the play time of their parts, and not by when they became due. Near viewers, who
  // request sooner, then cannot catch up at the expense of distant ones.
  void set_play_time_order(bool has_play_time_order) { has_play_time_order_ = has_play_time_order; }

  // Removes the jobs that have expired or select nothing. It must also run when the content that a job waits for
  // arrives. Adds the number of expired jobs to `expired_count`.
  JobSchedule update_jobs(TimePoint now, const SegmentWindow& window, std::uint64_t& expired_count);
  // Requires that update_jobs has just returned a due job for the same arguments, and `max_packet_count` > 0.
  [[nodiscard]] BurstPlan plan_burst(TimePoint now, const SegmentWindow& window, int max_packet_count,
                                     bool is_cpu_bound) const;
  // Records that `plan`, the latest result of plan_burst, is sent.
  void complete_burst(TimePoint now, const BurstPlan& plan);

  void prefetch_jobs() const { prefetch_memory(jobs_.data(), jobs_.size() * sizeof(PendingJob)); }

  // As Status::sent_jobs.
  [[nodiscard]] const auto& get_sent_jobs() const { return sent_jobs_; }

 private:
  enum class State : std::uint8_t {
    kScheduled,  // Due at `due_time`, if its content exists by then.
    kWaiting,    // Its content did not exist at `due_time`.
  };

  struct PendingJob {
    SegmentNumber segment = 0;
    PacketMask packets = 0;
    TimePoint due_time;
    TimePoint deadline;
    JobId id = 0;
    std::uint8_t part_index = 0;
    JobPriority priority = JobPriority::kLive;
    bool is_repair : 1 = false;
    bool awaits_next_part : 1 = false;
    std::uint8_t remaining_media : 6 = 0;  // From its part to the end of the segment, in kMediaDurationUnit.
    State state = State::kScheduled;
    std::uint16_t train_interval_us = 0;  // If not 0, `due_time` is that of the next packet only.
  };

  // Sets the state of a job whose `due_time` has passed. Returns false if the job selects nothing.
  bool resolve_job(TimePoint now, const SegmentWindow& window, PendingJob& job) const;
  // How many may leave now. Requires a due job. The result may exceed its size.
  [[nodiscard]] static int count_due_packets(TimePoint now, const PendingJob& job);
  // Whether they are one range across the boundary of two parts, which should leave as one message.
  [[nodiscard]] static bool is_one_burst(const PendingJob& first, const PendingJob& second);
  [[nodiscard]] static TimePoint get_due_time(const PendingJob& job);
  // Lower is more urgent. Requires a due job.
  [[nodiscard]] TimePoint get_sort_key(const PendingJob& job) const;
  // The highest get_sort_key() of a job in the next burst.
  [[nodiscard]] TimePoint compute_sort_key_limit(TimePoint now, Duration max_gap) const;
  void record_sent_job(JobId id);

  DataRate pacing_rate_;
  absl::InlinedVector<JobId, kStatusJobCount> sent_jobs_;
  absl::InlinedVector<PendingJob, 4> jobs_;  // By priority, then by deadline.
  [[no_unique_address]] JobReplayFilter replay_filter_;
  bool has_play_time_order_ = false;  // In the padding of the filter, which saves a cache line per connection.
};

}  // namespace braidcast
