#include "fetch/range_allocator.h"

#include <algorithm>
#include <bit>

#include "fetch/sender_trial.h"

namespace braidcast {
namespace {

// Each sender sends one burst per round, so a round bounds the time to notice its death. Longer rounds cost the seeder
// less, because they mean larger bursts.
constexpr Duration kRoundDuration = 250ms;
constexpr int kMinBurstSize = 6;

constexpr double kAmpleRateFactor = 1.2;  // Of the stream's rate. With less, a delay takes long to make up.
constexpr double kCatchUpFactor = 1.35;   // Of the stream's rate, while there is a backlog.
constexpr double kMaxRateFactor = 4;      // Of the stream's rate, when the deadline requires it.
constexpr int kSufficientRoundCount = 6;  // Repair rounds with which duplicate requests are rarely needed.
constexpr int kStandingPartCount = 8;     // How far a seeder's jobs at the origin run ahead.
constexpr int kProbedPartCount = 3;
constexpr int kProbePacketCount = 2;  // Any packet of a part shows that it exists.

// Among many small senders one always has a backlog. Waiting for it would idle the others, and delay every segment.
constexpr std::size_t kAwaitedSenderCount = 4;

// The time until kAwaitedSenderCount senders, or all if there are fewer, have drained their queues.
Duration compute_awaited_backlog(const PathList& senders) {
  absl::InlinedVector<Duration, 12> backlogs;
  for (const Path* path : senders) backlogs.push_back(path->get_backlog());
  std::ranges::sort(backlogs);
  return backlogs.empty() ? 0ms : backlogs[std::min(backlogs.size(), kAwaitedSenderCount) - 1];
}

// A sender that announces a segment after `download`, or null.
Path* find_later_sender(const PathList& senders, const Download& download) {
  const auto* sender = std::ranges::find_if(
      senders, [&](const Path* path) { return path->get_status().edge.segment > download.get_segment(); });
  return sender == senders.end() ? nullptr : *sender;
}

}  // namespace

RangeAllocator::RangeAllocator(FetchState& state, const LoadShedder& load_shedder)
    : state_(state), load_shedder_(load_shedder), phase_(state.random.draw_fraction()) {}

// The last plan may have assumed too low a rate or too large a segment, and a backlog delays its end. Waiting for the
// work that is really left also drains the senders' queues.
TimePoint RangeAllocator::estimate_idle_time(TimePoint now) const {
  const Duration backlog = std::max<Duration>(compute_awaited_backlog(state_.senders) - kTolerableBacklog, 0ms);
  // Refused repairs have earlier deadlines than the next segment, which would take the senders' limits from them.
  int refused_count = 0;
  for (const Download& download : state_.downloads)
    refused_count += download.is_abandoned || download.deadline < now ? 0 : download.refused_count;
  const DataRate rate = std::min(max_rate_, state_.profile.get_rate() * kAmpleRateFactor);
  const Duration repair_duration = kMaxIpPacketSize * refused_count / rate;
  if (planned_end_time_ + backlog <= now) return now + repair_duration;
  int unsent_count = 0;
  for (const Download& download : state_.downloads) unsent_count += state_.count_unsent_packets(now, download);
  return std::min(planned_end_time_ + backlog, now + kMaxIpPacketSize * unsent_count / rate + kTolerableBacklog) +
         repair_duration;
}

// A link that is not measured yet may be the narrowest to which `recovery` applies.
Duration RangeAllocator::compute_link_duration(DataSize size, bool is_urgent) const {
  const bool is_cautious = !is_urgent && !state_.rate_controller.has_measured_link();
  return size / (is_cautious ? state_.profile.get_rate() * kAmpleRateFactor : compute_max_link_rate(state_));
}

bool RangeAllocator::needs_early_fetch(const Download& download) const {
  if (state_.policy.early_fetch != FetchPolicy::EarlyFetch::kAuto) {
    return state_.policy.early_fetch == FetchPolicy::EarlyFetch::kOn;
  }
  // The next segment has begun, so the commit is overdue. If it still comes, little time will be left.
  if (find_later_sender(state_.senders, download) != nullptr) return true;
  // A rate that can hardly make up a delay needs all the time that there is.
  if (max_rate_ < state_.profile.get_rate() * kAmpleRateFactor) return true;
  // Ingest and transfer each take a segment's duration; the commit and the request take two round trips between them.
  const TimePoint whole_fetch_end =
      download.ingest_time + scale_duration(state_.profile.get_segment_duration(), 2.2) + 2 * state_.rtt;
  return state_.compute_round_count(whole_fetch_end, download.deadline) < kSufficientRoundCount;
}

RangeAllocator::Schedule RangeAllocator::schedule_whole_fetch(TimePoint now, const Download& download) const {
  const int packet_count = download.has_end() ? download.get_packet_count() : state_.profile.get_high_packet_count();
  const DataSize size = kMaxIpPacketSize * packet_count;
  const DataRate stream_rate = state_.profile.get_rate();
  // Viewers learn of a commit at almost the same time. A stable random lag keeps their bursts apart at the seeders.
  const Duration segment_duration = state_.profile.get_segment_duration();
  const TimePoint lagged_time =
      download.ingest_time + segment_duration + state_.rtt + scale_duration(kRoundDuration, 0.3 + phase_);
  const Duration slack = state_.get_remaining_time(download, lagged_time + segment_duration, kSufficientRoundCount - 1);
  const TimePoint start_time = std::max(estimate_idle_time(now), lagged_time + std::min<Duration>(slack, 0ms));

  // An encoder that resumes delivers several segments at once, and they share the time until their deadlines.
  const Download* next = find_download(state_.downloads, download.get_segment() + 1);
  if (next != nullptr && next->has_commit() && next->deadline - download.deadline < segment_duration / 4) {
    return {packet_count, start_time, size / std::min(max_rate_, stream_rate * kMaxRateFactor)};
  }

  // At the stream's mean rate, large and small segments even out, and the seeders' load stays flat.
  // A small one is stretched, because a pause would delay the detection of a dead sender.
  Duration duration = std::max(
      size / (stream_rate * 1.02),
      std::min(now + state_.profile.get_segment_duration() * 49 / 50 - start_time, size / (stream_rate * 0.6)));
  const Duration backlog_limit = now + scale_duration(state_.profile.get_segment_duration(), 1.25) - start_time;
  duration = std::min(
      duration,
      std::max(std::min(backlog_limit, state_.get_remaining_time(download, start_time, kSufficientRoundCount - 2)),
               size / (stream_rate * kCatchUpFactor)));
  duration = std::min(
      duration, std::max(state_.get_remaining_time(download, start_time, 2), size / (stream_rate * kMaxRateFactor)));
  return {.packet_count = packet_count,
          .start_time = start_time,
          .duration = std::max({duration, size / max_rate_, compute_link_duration(size, false)})};
}

RangeAllocator::Schedule RangeAllocator::schedule_early_fetch(TimePoint now, const Download& download) const {
  const Duration segment_duration = state_.profile.get_segment_duration();
  // With slack, the schedule trails the ingest, so that the parts exist when their jobs are due and leave evenly paced.
  const Duration slack = download.deadline - download.ingest_time - segment_duration - state_.rtt -
                         state_.round_duration * (kSufficientRoundCount - 1);
  const Duration lag =
      std::clamp<Duration>(slack, 0ms, scale_duration(segment_duration, is_rate_limited() ? 0.15 : 0.3 + 0.5 * phase_));
  const int packet_count = state_.profile.get_high_packet_count();
  const DataSize size = kMaxIpPacketSize * packet_count;
  const TimePoint start_time = std::max(estimate_idle_time(now), download.ingest_time + lag);
  // A backlog is worked off gently unless that would cost repair rounds.
  const Duration min_duration = std::clamp(
      state_.get_remaining_time(download, start_time, kSufficientRoundCount - 2),
      scale_duration(segment_duration, 1 / (slack < 0ms ? kMaxRateFactor : kCatchUpFactor)), segment_duration * 9 / 10);
  // A large segment may exceed the senders' rates, but on the home link the excess would be lost.
  const Duration duration =
      std::max({download.ingest_time + lag + segment_duration - start_time, min_duration,
                is_rate_limited() ? size / max_rate_ : std::min(size / max_rate_, segment_duration),
                compute_link_duration(size, slack < 0ms)});
  return {packet_count, start_time, duration, true, slack < 0ms};
}

TimePoint RangeAllocator::allocate_downloads(TimePoint now) {
  if (state_.senders.empty()) return kNever;
  max_rate_ = compute_max_fetch_rate(state_);
  for (Download& download : state_.downloads) {
    if (download.is_backfill) continue;
    if (state_.is_replica) {
      download.planned_count = kMaxPacketCount;
      const auto origin = std::ranges::find_if(state_.senders, &Path::is_origin);
      if (origin != state_.senders.end()) request_standing_jobs(now, **origin, download);
      continue;
    }
    if (download.planned_count > 0) {
      // The repair planner fetches what exceeds the predicted size.
      if (download.has_end()) download.planned_count = kMaxPacketCount;
      if (!download.has_end() && !download.is_abandoned && now < download.deadline) probe_unknown_parts(now, download);
      continue;
    }
    const bool is_ingested = download.has_commit() || download.get_segment() < state_.newest_segment;
    if (!is_ingested && !needs_early_fetch(download)) break;
    const Schedule schedule = is_ingested ? schedule_whole_fetch(now, download) : schedule_early_fetch(now, download);
    // The verdict is revised on every pass: the rate may rise, and a segment may be smaller than predicted.
    const bool is_skipped =
        state_.policy.whole_skips && !load_shedder_.is_feasible(download, kMaxIpPacketSize * schedule.packet_count,
                                                                schedule.start_time, schedule.duration);
    if (is_skipped && is_ingested && !download.is_abandoned) state_.abandon_download(now, download);
    download.is_abandoned = is_skipped && is_ingested;
    if (is_skipped) continue;
    // The lead leaves time to repeat a lost request.
    const TimePoint plan_time = schedule.start_time - state_.rtt - kRoundDuration;
    if (now < plan_time) return plan_time;
    allocate_ranges(now, download, schedule);
  }
  return kNever;
}

void RangeAllocator::allocate_ranges(TimePoint now, Download& download, const Schedule& schedule) {
  // Sender i gets the share [boundaries[i], boundaries[i + 1]) of the segment, or of each round in an early fetch.
  const PathList& senders = state_.senders;
  absl::InlinedVector<double, 13> boundaries{0};
  double largest_share = 0;
  for (const DataRate rate : divide_fetch_rate(state_, kMaxIpPacketSize * schedule.packet_count / schedule.duration)) {
    largest_share = std::max(largest_share, rate.bytes_per_second);
    boundaries.push_back(boundaries.back() + rate.bytes_per_second);
  }
  if (boundaries.back() <= 0) return;
  largest_share /= boundaries.back();
  for (double& boundary : boundaries) boundary /= boundaries.back();

  const int packet_count = schedule.packet_count;
  const int timed_round_count =
      std::min(static_cast<int>((schedule.duration + kRoundDuration * 4 / 5) / kRoundDuration),
               packet_count / (kMinBurstSize * static_cast<int>(senders.size())));
  const int sized_round_count = std::ceil(largest_share * packet_count / state_.rate_controller.get_max_burst_size());
  // An urgent schedule needs room for many repair jobs.
  const int round_count =
      std::clamp(std::max(timed_round_count, sized_round_count), 1, kMaxRoundCount / (schedule.is_urgent ? 2 : 1));

  for (int round_index = 0; round_index < round_count; ++round_index) {
    for (std::size_t index = 0; index < senders.size(); ++index) {
      const double share = boundaries[index + 1] - boundaries[index];
      Path& path = *senders[index];
      // A small trial is one burst, no larger than another sender's, because any link carries a few packets at a time.
      const bool is_single_burst =
          !schedule.is_early && share * round_count <= largest_share && is_on_trial(state_, path);
      if (is_single_burst && round_index > 0) continue;
      const double time_fraction = (round_index + boundaries[index]) / round_count;
      const auto get_position = [&](int round_offset) {
        const double fraction = schedule.is_early
                                    ? (round_index + boundaries[index + round_offset]) / round_count
                                    : boundaries[index] + share * (round_index + round_offset) / round_count;
        return static_cast<int>(fraction * packet_count + 0.5001);
      };
      const Duration alignment = schedule.is_urgent ? 0ms : state_.rtt - path.get_rtt();
      const TimePoint send_time = schedule.start_time + scale_duration(schedule.duration, time_fraction) + alignment;
      if (send_time > std::min(download.deadline, now + RequestBudget::kHorizon)) continue;
      request_range(path, download, get_position(0), get_position(is_single_burst ? round_count : 1), send_time);
    }
  }
  download.planned_count = packet_count;
  download.is_backlog =
      schedule.start_time - download.ingest_time > state_.profile.get_segment_duration() * 8 / 5 + state_.rtt;
  planned_end_time_ = std::min(schedule.start_time + schedule.duration, download.deadline);
}

void RangeAllocator::request_range(Path& path, Download& download, int first_position, int end_position,
                                   TimePoint send_time) {
  for (int part_index = first_position / kPacketsPerPart; part_index * kPacketsPerPart < end_position; ++part_index) {
    // What the budget refuses stays missing, and the repair planner requests it when it can.
    const int start_position = std::max(first_position, part_index * kPacketsPerPart);
    const int limit_position = start_position + path.get_available_count(send_time, 0.9);
    const PacketMask packets = make_position_mask(part_index, std::min(end_position, limit_position)) &
                               ~make_position_mask(part_index, start_position);
    if (packets == 0 || download.get_part(part_index).is_supplied) continue;
    state_.request_packets(path, download, part_index, packets, send_time, state_.compute_request_copy_count(0.012));
  }
}

// Parts beyond the predicted size, or whose jobs failed with all senders, are otherwise unknown until the commit. If
// that is overdue, it may come too late to fetch them.
void RangeAllocator::probe_unknown_parts(TimePoint now, Download& download) {
  Path* path = find_later_sender(state_.senders, download);
  if (path == nullptr) return;
  download.planned_count = kMaxPacketCount;
  const int first_index = download.get_known_part_count();
  if (first_index == kMaxPartCount || download.get_part(first_index).pending != 0) return;
  for (int index = first_index; index < std::min(first_index + kProbedPartCount, kMaxPartCount); ++index)
    request_range(*path, download, index * kPacketsPerPart, index * kPacketsPerPart + kProbePacketCount, now);
}

void RangeAllocator::request_standing_jobs(TimePoint now, Path& origin, Download& download) {
  const SegmentNumber newest_segment = std::max(state_.newest_segment, origin.get_status().edge.segment);
  if (download.has_end() || download.get_segment() < newest_segment || now >= download.deadline) return;
  const int first_index = download.get_known_part_count();
  // Extends in steps, so that most parts cost no request of their own.
  const int check_index = std::min(first_index + kStandingPartCount / 4, kMaxPartCount - 1);
  if (download.get_part(check_index).pending != 0) return;
  for (int index = first_index; index < std::min(first_index + kStandingPartCount, kMaxPartCount); ++index) {
    if (download.get_part(index).pending != 0 || origin.get_available_count(now) < kPacketsPerPart) continue;
    state_.request_packets(origin, download, index, ~PacketMask{0}, now, state_.compute_request_copy_count(0.001));
  }
}

}  // namespace braidcast
