#include "serve/job_list.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

// Under a backlog, a burst takes only the jobs this close to its most urgent one. The others would overtake other
// clients' jobs, and leave gaps between bursts that look like a failure.
constexpr Duration kMaxSortKeyGap = 100ms;
// While the CPU is the scarcer resource, each further burst lengthens the backlog of all.
constexpr Duration kMaxCpuBoundSortKeyGap = 500ms;
// Bounds the wait of a viewer with a long live delay behind viewers with shorter ones.
constexpr Duration kCpuBoundUrgencyHorizon = 4s;
constexpr Duration kMediaDurationUnit = 20ms;
// Longer than any deadline delay, so that a job's priority decides before its deadline.
constexpr Duration kPriorityOffset = 2min;

// A delayed train makes up for a coarse timer. Making up for more would overflow the client's link.
constexpr int kMaxTrainBurstSize = 2;

Duration compute_origin_age(TimePoint now, const std::optional<RequestTiming>& timing) {
  if (!timing || !timing->origin_time_us) return {};
  const Duration age{static_cast<std::uint32_t>(now.time_since_epoch().count()) - *timing->origin_time_us};
  return age <= kMaxOriginAge ? age : Duration{};
}

// Assumes a segment of 1 s. The previous segment predicts the part count of one that has not ended.
std::uint8_t estimate_remaining_media(const SegmentWindow& window, SegmentNumber segment, int part_index) {
  int part_count = window.get_part_count(segment);
  if (part_count == 0) part_count = window.get_part_count(segment - 1);
  return static_cast<std::uint8_t>((1s - 1000ms * part_index / std::max(part_count, part_index + 1)) /
                                   kMediaDurationUnit);
}

}  // namespace

void JobList::add_job(TimePoint now, const Job& job, const std::optional<RequestTiming>& timing) {
  if (jobs_.size() >= kMaxPendingJobCount || !replay_filter_.add_id(job.id)) return;
  const TimePoint deadline = now + job.deadline_delay;
  auto* position = jobs_.end();
  while (position != jobs_.begin() &&
         std::tie((position - 1)->priority, (position - 1)->deadline) > std::tie(job.priority, deadline))
    --position;
  // A train goes ahead of the queue too: it takes one packet at a time, and a delay would turn it into a burst.
  const bool is_repair = job.is_train || (job.send_delay == 0ms && std::popcount(job.packets) <= kMaxRepairPacketCount);
  const TimePoint due_time = now + std::max<Duration>(job.send_delay - compute_origin_age(now, timing), 0ms);
  position = jobs_.insert(
      position, {job.segment, job.packets, due_time, deadline, job.id, job.part_index, job.priority, is_repair});
  if (job.is_train && timing) position->train_interval_us = static_cast<std::uint16_t>(timing->train_interval.count());
  if (position != jobs_.begin() && !job.is_train && pacing_rate_ > DataRate{})
    (position - 1)->awaits_next_part |= is_one_burst(*(position - 1), *position);
}

bool JobList::is_one_burst(const PendingJob& first, const PendingJob& second) {
  return first.segment == second.segment && first.part_index + 1 == second.part_index &&
         first.due_time == second.due_time && first.packets >> (kPacketsPerPart - 1) != 0 &&
         (second.packets & 1) != 0 &&
         std::popcount(first.packets) + std::popcount(second.packets) <= kMaxBurstPacketCount;
}

void JobList::cancel_job(JobId id) {
  replay_filter_.add_id(id);
  auto* job = std::find_if(jobs_.begin(), jobs_.end(), [&](const PendingJob& other) { return other.id == id; });
  if (job != jobs_.end()) jobs_.erase(job);
}

JobSchedule JobList::update_jobs(TimePoint now, const SegmentWindow& window, std::uint64_t& expired_count) {
  JobSchedule schedule;
  auto* end = jobs_.begin();
  for (PendingJob& job : jobs_) {
    if (job.deadline < now) {
      ++expired_count;
      continue;
    }
    if (job.due_time <= now && !resolve_job(now, window, job)) {
      record_sent_job(job.id);
      continue;
    }
    const TimePoint due_time = get_due_time(job);
    if (due_time <= now) {
      schedule.due_deadline = std::min(schedule.due_deadline, get_sort_key(job));
      schedule.oldest_due_time = std::min(schedule.oldest_due_time, due_time);
      schedule.priority = std::min(schedule.priority, job.priority);
    } else {
      schedule.next_due_time = std::min(schedule.next_due_time, due_time);
    }
    schedule.is_waiting_for_content |= job.state == State::kWaiting;
    *end++ = job;
  }
  jobs_.erase(end, jobs_.end());
  return schedule;
}

BurstPlan JobList::plan_burst(TimePoint now, const SegmentWindow& window, int max_packet_count,
                              bool is_cpu_bound) const {
  BurstPlan plan;
  const TimePoint sort_key_limit = compute_sort_key_limit(now, is_cpu_bound ? kMaxCpuBoundSortKeyGap : kMaxSortKeyGap);
  for (int index = 0; index < std::ssize(jobs_) && plan.job_indexes.size() < kStatusJobCount; ++index) {
    const PendingJob& job = jobs_[index];
    if (get_due_time(job) > now) continue;
    if (get_sort_key(job) > sort_key_limit) continue;
    if (job.part_index == kCommitPartIndex) {
      if (plan.commit != nullptr) continue;
      plan.commit = window.find_commit(job.segment);
    } else {
      const Part* part = window.find_part(job.segment, job.part_index);
      const int packet_count = std::popcount(job.packets);
      const int allowed_count = std::min(max_packet_count - plan.packet_count, count_due_packets(now, job));
      if (packet_count > allowed_count) {
        // A later, smaller job that fits would otherwise cost the CPU a burst of its own.
        if (!plan.job_indexes.empty() && is_cpu_bound) continue;
        if (!plan.job_indexes.empty()) break;
        return {.selections = {{part, select_lowest_packets(job.packets, allowed_count)}},
                .packet_count = allowed_count,
                .split_job_index = index,
                .due_time = get_due_time(job)};
      }
      plan.selections.push_back({part, job.packets});
      plan.packet_count += packet_count;
    }
    plan.job_indexes.push_back(index);
    plan.due_time = std::min(plan.due_time, get_due_time(job));
  }
  return plan;
}

void JobList::complete_burst(TimePoint now, const BurstPlan& plan) {
  if (plan.job_indexes.empty()) {
    PendingJob& job = jobs_[plan.split_job_index];
    job.packets &= ~plan.selections.front().packets;
    if (const Duration interval{job.train_interval_us}; interval > 0us)
      job.due_time = std::max(job.due_time + interval * plan.packet_count, now + interval / 2);
  }
  int erased_count = 0;
  for (const int index : plan.job_indexes) {
    auto* job = jobs_.begin() + (index - erased_count++);
    record_sent_job(job->id);
    jobs_.erase(job);
  }
}

bool JobList::resolve_job(TimePoint now, const SegmentWindow& window, PendingJob& job) const {
  const bool is_commit_job = job.part_index == kCommitPartIndex;
  bool has_content = false;
  if (is_commit_job) {
    has_content = window.find_commit(job.segment) != nullptr;
  } else if (const Part* part = window.find_part(job.segment, job.part_index)) {
    job.packets &= make_prefix_mask(part->get_packet_count());
    if (job.packets == 0) return false;
    if (has_play_time_order_ && !job.is_repair && job.remaining_media == 0)
      job.remaining_media = estimate_remaining_media(window, job.segment, job.part_index);
    job.awaits_next_part = job.awaits_next_part && !part->get_manifest().header.is_last_part;
    has_content = !job.awaits_next_part || window.find_part(job.segment, job.part_index + 1) != nullptr;
  } else if (const int part_count = window.get_part_count(job.segment); part_count > 0) {
    if (job.part_index >= part_count) return false;
  }
  if (!has_content) {
    job.state = State::kWaiting;
    job.is_repair = false;
  } else if (job.state == State::kWaiting) {
    job.state = State::kScheduled;
    job.due_time = now;
    // The client's other senders got the part at about the same time, and send its earlier packets.
    if (pacing_rate_ > DataRate{} && !is_commit_job && !job.awaits_next_part)
      job.due_time += kMaxIpPacketSize * std::countr_zero(job.packets) / pacing_rate_;
  }
  return true;
}

int JobList::count_due_packets(TimePoint now, const PendingJob& job) {
  if (job.train_interval_us == 0) return kPacketsPerPart;
  return std::min(1 + static_cast<int>((now - job.due_time).count() / job.train_interval_us), kMaxTrainBurstSize);
}

TimePoint JobList::get_due_time(const PendingJob& job) { return job.state == State::kWaiting ? kNever : job.due_time; }

TimePoint JobList::get_sort_key(const PendingJob& job) const {
  if (is_background(job.priority)) return job.deadline + kPriorityOffset * static_cast<int>(job.priority);
  const TimePoint key = has_play_time_order_ ? std::min(job.deadline - kMediaDurationUnit * int{job.remaining_media},
                                                        get_due_time(job) + kCpuBoundUrgencyHorizon)
                                             : std::min(job.deadline, get_due_time(job) + kUrgencyHorizon);
  return key - (job.is_repair ? kUrgencyHorizon : 0ms);
}

TimePoint JobList::compute_sort_key_limit(TimePoint now, Duration max_gap) const {
  TimePoint first_key = kNever;
  bool has_backlog = false;
  for (const PendingJob& job : jobs_) {
    if (get_due_time(job) > now) continue;
    first_key = std::min(first_key, get_sort_key(job));
    has_backlog |= now - get_due_time(job) > kMaxSortKeyGap;
  }
  return has_backlog ? first_key + max_gap : kNever;
}

void JobList::record_sent_job(JobId id) {
  if (sent_jobs_.size() == kStatusJobCount) sent_jobs_.pop_back();
  sent_jobs_.insert(sent_jobs_.begin(), id);
}

}  // namespace braidcast
