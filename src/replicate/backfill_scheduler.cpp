#include "replicate/backfill_scheduler.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>

#include "fetch/job_monitor.h"
#include "replicate/backfill_sources.h"
#include "replicate/origin_preference.h"

namespace braidcast {
namespace {

// Several Statuses share one pass and one request.
constexpr Duration kMinUpdateInterval = 10ms;
constexpr Duration kMaxUpdateInterval = 20ms;
// Deadlines order the jobs of one priority at a sender, those of different clients too: fewest holders first, and a
// repair before a first transmission. The earliest is still later than kJobTimeout.
constexpr Duration kMinDeadlineDelay = 3s;
constexpr Duration kDeadlineStep = 1s;
constexpr int kMaxHolderCount = 8;  // Parts with more are equally safe.
// The following are in addition to the round trip.
constexpr Duration kPollDelay = 25ms;
constexpr Duration kOverdueDelay = 100ms;
constexpr Duration kJobTimeout = 1500ms;
// A repair is repeated until it fails with at most this probability, if its sender has nothing else to send.
constexpr double kRepairRisk = 0.02;
constexpr int kMaxRepairCopyCount = 4;

bool is_overdue(TimePoint now, const Path& path, const PendingJob& job) {
  return is_background(job.priority) &&
         now - std::max(job.send_time + path.get_rtt(), job.last_arrival_time) > kOverdueDelay;
}

bool is_queued(TimePoint now, const Path& path, const PendingJob& job) {
  return is_background(job.priority) && job.received == 0 && now - job.send_time > path.get_rtt();
}

// A server sends one client's due jobs by priority and deadline, which replaces a lost Status.
void infer_sent_jobs(Path& path) {
  std::vector<PendingJob>& jobs = path.get_jobs();
  for (auto job = jobs.begin(); job != jobs.end(); ++job) {
    if (!is_background(job->priority) || job->received == 0) continue;
    for (PendingJob& earlier_job : std::span(jobs.begin(), job)) {
      if (!is_background(earlier_job.priority) ||
          std::tie(earlier_job.priority, earlier_job.deadline) > std::tie(job->priority, job->deadline) ||
          earlier_job.send_time > job->send_time)
        continue;
      earlier_job.sent_report_time = std::min(earlier_job.sent_report_time, job->first_arrival_time);
    }
  }
}

// A Status shows whether the jobs are queued, or they or their bursts were lost.
void poll_silent_sender(TimePoint now, Path& path) {
  const auto job =
      std::ranges::find_if(path.get_jobs(), [](const PendingJob& each) { return is_background(each.priority); });
  if (job == path.get_jobs().end() || path.get_unanswered_time() != kNever) return;
  if (now - std::max(job->send_time + path.get_rtt(), path.get_last_receive_time()) > kPollDelay)
    path.get_liveness().schedule_poll();
}

int compute_copy_count(const Path& path, PacketMask packets) {
  const double loss = path.get_estimates().get_long_term_loss().get_loss();
  int copy_count = 1;
  for (double risk = loss * std::popcount(packets); risk > kRepairRisk && copy_count < kMaxRepairCopyCount;
       risk *= loss) {
    ++copy_count;
  }
  return copy_count;
}

}  // namespace

void BackfillScheduler::set_segments(std::vector<BackfillSegment> segments) {
  const std::vector<BackfillSegment> previous_segments = std::exchange(segments_, std::move(segments));
  for (const BackfillSegment& previous : previous_segments) {
    if (std::ranges::binary_search(segments_, previous.segment, std::greater{}, &BackfillSegment::segment)) continue;
    Download* download = find_download(downloads_, previous.segment);
    if (download == nullptr) continue;
    for (const auto& path : state_.paths) {
      jobs_.cancel_jobs(*path, [&](const PendingJob& job) {
        return job.segment == previous.segment && (download->is_backfill || is_background(job.priority));
      });
    }
    // The download stays if its segment is now fetched as a live one.
    if (download->is_backfill) downloads_.erase(downloads_.begin() + (download - downloads_.data()));
  }
  // Such a segment may lack only its commit, which the LiveScheduler requests.
  for (const BackfillSegment& segment : segments_) {
    if (segment.held_part_mask != 0) add_download(segment.segment);
  }
}

TimePoint BackfillScheduler::update_jobs(TimePoint now) {
  if (segments_.empty()) return kNever;
  if (now < update_time_ + kMinUpdateInterval) return update_time_ + kMinUpdateInterval;
  update_time_ = now;
  absl::flat_hash_set<std::pair<SegmentNumber, int>> queued_parts;
  for (auto& path : paths_) {
    infer_sent_jobs(*path);
    jobs_.cancel_jobs(*path, [&](const PendingJob& job) { return try_finish_job(now, *path, job); });
    poll_silent_sender(now, *path);
    for (const PendingJob& job : path->get_jobs()) {
      if (is_overdue(now, *path, job) || is_queued(now, *path, job)) {
        queued_parts.emplace(job.segment, job.part_index);
      }
    }
  }
  const std::vector<Candidate> candidates = find_candidates(now);
  int missing_count = 0;
  for (const Candidate& candidate : candidates) {
    if (candidate.priority != JobPriority::kSpareCopy) missing_count += std::popcount(candidate.packets);
  }
  // Only a sender that has room after all new jobs takes over those of others.
  for (const bool may_change_source : {false, true}) {
    for (const Candidate& candidate : candidates) {
      const bool has_queued_job = queued_parts.contains({candidate.segment, candidate.part_index});
      if (has_queued_job) cancel_obsolete_jobs(now, candidate, may_change_source);
      if (has_queued_job || !may_change_source) request_part(now, candidate, missing_count);
    }
  }
  return now + kMaxUpdateInterval;
}

Download& BackfillScheduler::add_download(SegmentNumber segment) {
  auto download = std::ranges::lower_bound(downloads_, segment, {}, &Download::get_segment);
  if (download == downloads_.end() || download->get_segment() != segment) {
    download = downloads_.emplace(download, segment);
    download->is_backfill = true;
    download->deadline = kNever;
  }
  return *download;
}

bool BackfillScheduler::try_finish_job(TimePoint now, Path& path, const PendingJob& job) {
  if (!is_background(job.priority)) return false;
  if (job.sent_report_time == kNever) return now - job.send_time > path.get_rtt() + kJobTimeout;
  const Download& download = *find_download(downloads_, job.segment);
  const PacketMask packets = job.packets & make_position_mask(job.part_index, download.get_packet_count());
  const int lost_count = std::popcount(packets & ~job.received);
  if (lost_count > 0 && now < job.sent_report_time + kReorderingWindow) return false;
  // A job for a predicted part may have selected nothing.
  if (download.has_end() || job.received != 0)
    path.get_estimates().add_packets(now, std::popcount(packets), lost_count);
  return true;
}

std::vector<BackfillScheduler::Candidate> BackfillScheduler::find_candidates(TimePoint now) const {
  PathList senders = state_.senders;
  // A draining seeder may have the last copies.
  for (const auto& path : state_.paths) {
    if (path->is_open() && path->get_status().load.is_draining && !path->get_reputation().is_corrupt())
      senders.push_back(path.get());
  }
  senders.erase(std::ranges::remove_if(senders, [&](const Path* path) { return is_silent(now, *path); }).begin(),
                senders.end());
  std::vector<Candidate> candidates;
  for (const BackfillSegment& segment : segments_) {
    const Download* download = find_download(downloads_, segment.segment);
    // Predicting the size saves the round trip for the commit. A server ignores the packets that do not exist.
    const bool has_size = download != nullptr && download->has_verified_end();
    const int predicted_part_count =
        std::max<int>((state_.subscription.profile.get_high_packet_count() - 1) / kPacketsPerPart,
                      std::countr_one(segment.held_part_mask)) +
        1;
    const int packet_count =
        has_size ? download->get_packet_count() : std::min(predicted_part_count * kPacketsPerPart, kMaxPacketCount);
    absl::InlinedVector<std::pair<const Path*, std::uint64_t>, 12> announcements;
    int holder_count = 0;  // Of the whole segment: a count for each part would leave many segments incomplete.
    for (const Path* path : senders) {
      holder_count += path->announces_segment(segment.segment);
      if (const std::uint64_t parts = path->get_announced_parts(segment.segment))
        announcements.emplace_back(path, parts);
    }
    for (int part_index = 0; part_index * kPacketsPerPart < packet_count; ++part_index) {
      if ((segment.held_part_mask >> part_index & 1) != 0) continue;
      Candidate candidate{segment.segment, part_index, make_position_mask(part_index, packet_count)};
      if (download != nullptr && part_index < std::ssize(download->get_parts())) {
        candidate.packets &= ~download->get_parts()[part_index].assembler.get_stored_mask();
      }
      for (const auto& [path, parts] : announcements) {
        if ((parts >> part_index & 1) != 0) candidate.sources.push_back(path);
      }
      const bool is_copied = std::ssize(candidate.sources) > segment.holder_count;
      candidate.priority = is_copied ? segment.copied_priority : segment.holder_only_priority;
      candidate.holder_count = std::clamp(holder_count, 1, kMaxHolderCount);
      candidate.score = segment.score;
      const auto is_reserved = [&](const Path* path) {
        return is_reserved_for_origin(state_, *path, segment.segment, part_index);
      };
      candidate.sources.erase(std::ranges::remove_if(candidate.sources, is_reserved).begin(), candidate.sources.end());
      if (const auto origin = std::ranges::find_if(candidate.sources, &Path::is_origin);
          segment.origin_rank && origin != candidate.sources.end()) {
        candidate.sources = {*origin};
        candidate.priority = JobPriority::kFirstCopy;
        candidate.holder_count = *segment.origin_rank;
      }
      if (candidate.packets == 0 || candidate.sources.empty()) continue;
      candidates.push_back(std::move(candidate));
    }
  }
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
    // Its score has already assigned an urgent segment to this seeder, and the newest stays in the window longest.
    return std::tuple(candidate.priority, candidate.holder_count, is_urgent(candidate.priority) ? 0 : candidate.score);
  });
  return candidates;
}

void BackfillScheduler::cancel_obsolete_jobs(TimePoint now, const Candidate& candidate, bool may_change_source) {
  const auto is_obsolete = [&](Path& path, const PendingJob& job) {
    // The group has changed, or another seeder has the part already.
    if (is_queued(now, path, job) && job.priority != candidate.priority) return true;
    if (!is_overdue(now, path, job)) return false;
    const Path* source = may_change_source && candidate.sources != PathList{&path}
                             ? select_source(now, candidate.sources, candidate.priority)
                             : nullptr;
    const bool is_slower = source != &path && source != nullptr &&
                           estimate_job_duration(now, *source, candidate.priority) < now - job.send_time;
    return is_slower || !has_priority(job, candidate.priority);
  };
  for (auto& path : paths_) {
    jobs_.cancel_jobs(*path, [&](const PendingJob& job) {
      return job.segment == candidate.segment && job.part_index == candidate.part_index && is_obsolete(*path, job);
    });
  }
}

void BackfillScheduler::request_part(TimePoint now, const Candidate& candidate, int missing_count) {
  Download* download = find_download(downloads_, candidate.segment);
  const PacketMask packets =
      candidate.packets & ~(download == nullptr ? 0 : download->get_part(candidate.part_index).pending);
  const auto has_room = [&](const Path* source) { return can_add_job(now, *source, candidate.priority); };
  if (packets == 0 || std::ranges::none_of(candidate.sources, has_room)) return;
  const Path* path = select_source(now, candidate.sources, candidate.priority);
  if (path == nullptr) return;
  const PartDownload& part = add_download(candidate.segment).get_part(candidate.part_index);
  const bool is_repair = part.assembler.get_stored_mask() != 0;
  // In the last round trip a loss costs more time than the copies do.
  const bool is_final = candidate.priority != JobPriority::kSpareCopy &&
                        missing_count < compute_window_packet_count(now, *path, candidate.priority);
  int copy_count = is_repair && is_final ? compute_copy_count(*path, packets) : 1;
  const Duration deadline_delay = kMinDeadlineDelay + kDeadlineStep * (candidate.holder_count - (is_repair ? 1 : 0));
  const PendingJob job{.segment = candidate.segment,
                       .part_index = static_cast<std::uint8_t>(candidate.part_index),
                       .packets = packets,
                       .send_time = now,
                       .deadline = now + deadline_delay,
                       .priority = candidate.priority};
  for (; copy_count > 0 && can_add_job(now, *path, candidate.priority); --copy_count) {
    jobs_.add_job(now, *path, job, is_final ? 2 : 1);
  }
}

}  // namespace braidcast
