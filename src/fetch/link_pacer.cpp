#include "fetch/link_pacer.h"

#include <algorithm>
#include <bit>

#include "fetch/repair_planner.h"

namespace braidcast {
namespace {

constexpr DataSize kStatusSize{160};  // Follows each job.

// How far the schedule runs ahead. A repair waits for half of this on average, and each extension costs requests.
constexpr Duration kRoundDuration = 80ms;
constexpr int kUrgentRoundCount = 3;  // While a segment has no more repair rounds left, it runs half as far ahead.
// A round is requested this long before it starts, so that all senders' requests leave in time, plus the jitter.
constexpr Duration kMinLead = 10ms;
constexpr Duration kMaxJitter = 30ms;
constexpr Duration kRequestSpacing = 2500us;  // What a request with a few jobs takes on an uplink of 0.5 Mbit/s.
constexpr Duration kMaxBurstDuration = 40ms;
// With N interleaved trains, a sender's delay bunches only one in N packets, and each needs only that share of the
// rate.
constexpr int kMaxLaneCount = 4;
constexpr Duration kMaxLaneInterval = 8ms;  // A seeder's usual delay is shorter, so further lanes would gain nothing.
constexpr int kMinLaneSize = 6;             // Each lane costs a request.
// Trains measure nothing, so a burst follows this many of their packets; fewer at first, until the link is measured.
constexpr int kProbeIntervalPacketCount = 100;
constexpr int kInitialProbeIntervalPacketCount = 20;
constexpr Duration kInitialProbeDuration = 2s;
// Successive jobs of a lane go to one sender, and so share a request, while it can send them in this time per lane.
constexpr Duration kMaxRunDuration = 30ms;

constexpr double kMaxCredit = 64;  // In packets. A sender that could not take its share does not make up for it.

constexpr int kMaxCopyPacketCount = 48;
constexpr Duration kMaxCopyDuration = 200ms;  // Of the link's time, which the next segment then lacks.
constexpr double kMaxCopyLoss = 0.15;
// A lost request leaves its time on the link unused.
constexpr double kRequestFailureProbability = 0.002;

}  // namespace

void LinkPacer::update_mode(TimePoint now, std::int64_t received_count) {
  if (state_.is_replica || !state_.policy.link_pacing || state_.senders.empty() || state_.downloads.empty()) return;
  pacing_rate_.add_arrivals(now, received_count);
  const bool is_paced = selector_.select_pacing(now);
  if (is_paced && !state_.is_paced) withdraw_jobs(now);
  state_.is_paced = is_paced;
  state_.rate_controller.set_paced(now, is_paced);
}

// The jobs that were planned before the link was known would overflow it for another second.
void LinkPacer::withdraw_jobs(TimePoint now) {
  start_time_ = now;
  idle_time_ = now + kRoundDuration;
  for (const auto& path : state_.paths) {
    std::erase_if(path->get_jobs(), [&](const PendingJob& job) {
      if (job.part_index == kCommitPartIndex || job.send_time < idle_time_) return false;
      path->cancel_job(job);
      path->schedule_request();
      PartDownload& part = find_download(state_.downloads, job.segment)->get_part(job.part_index);
      part.pending &= ~job.packets;
      part.requested &= ~job.packets | part.requested_twice;
      return true;
    });
  }
}

PathList LinkPacer::select_requesting_paths(TimePoint now) {
  if (now < uplink_idle_time_) return {};
  PathList paths;
  for (const auto& path : state_.paths) {
    if (now >= path->get_next_send_time()) paths.push_back(path.get());
  }
  if (!state_.is_paced || paths.empty()) return paths;
  uplink_idle_time_ = now + kRequestSpacing;
  return {std::ranges::min(paths, {}, &Path::get_last_send_time)};
}

Duration LinkPacer::get_base_rtt() const {
  Duration base_rtt{};
  for (const Path* sender : state_.senders) base_rtt = std::max(base_rtt, sender->get_estimates().get_base_rtt());
  return base_rtt;
}

TimePoint LinkPacer::request_packets(TimePoint now) {
  if (state_.senders.empty()) return kNever;
  const Duration base_rtt = get_base_rtt();
  idle_time_ += std::exchange(base_rtt_, base_rtt) - base_rtt;
  const Duration lead = kMinLead + std::clamp<Duration>(state_.rtt - base_rtt, 0ms, kMaxJitter);
  if (now < idle_time_ - lead) return idle_time_ - lead;
  idle_time_ = std::max(idle_time_, now + lead / 2);
  rate_ = pacing_rate_.compute_rate(idle_time_);
  const DownloadList downloads =
      backlog_.select_downloads(now, idle_time_, base_rtt, rate_ * pacing_rate_.estimate_delivery_ratio());
  int missing_count = 0;
  for (const Download* download : downloads) missing_count += backlog_.count_requestable_packets(*download);
  if (missing_count == 0) {
    const TimePoint part_time = backlog_.get_next_part_time();
    return part_time == kNever ? kNever : part_time - lead / 2;
  }

  const int round_size = compute_round_size();
  if (state_.rate_controller.needs_trains(now)) {
    request_trains(downloads, std::min(missing_count, round_size));
    if (missing_count >= round_size + compute_burst_size()) request_probe(downloads);
  } else {
    request_round(downloads, {.packet_count = round_size, .job_size = compute_burst_size()});
  }
  // After a short round, either nothing is missing or the senders' limits are exhausted.
  return idle_time_ - lead > now ? idle_time_ - lead : now + kRoundDuration / 2;
}

int LinkPacer::compute_round_size() const {
  const bool is_urgent = std::ranges::any_of(state_.downloads, [&](const Download& download) {
    const int round_count = state_.compute_round_count(idle_time_, download.deadline);
    return !download.is_abandoned && round_count > 0 && round_count <= kUrgentRoundCount && !download.has_all_parts();
  });
  return std::max(count_packets(kRoundDuration), BurstSizer::kMinBurstSize) / (is_urgent ? 2 : 1);
}

// Two thirds of the limit leave room for timing errors, and still let the limit grow.
int LinkPacer::compute_burst_size() const {
  const int limit = state_.rate_controller.get_max_burst_size();
  return std::max(std::min((2 * limit + 2) / 3, count_packets(kMaxBurstDuration)), BurstSizer::kMinBurstSize);
}

void LinkPacer::request_trains(const DownloadList& downloads, int packet_count) {
  const int lane_count =
      std::min({(packet_count + kMinLaneSize - 1) / kMinLaneSize, 1 + count_packets(kMaxLaneInterval), kMaxLaneCount});
  const int lane_size = (packet_count + lane_count - 1) / lane_count;
  request_round(
      downloads,
      {.packet_count = lane_size * lane_count, .job_size = lane_size, .is_train = true, .lanes = Lanes(lane_count)});
  unprobed_count_ += packet_count;
}

void LinkPacer::request_probe(const DownloadList& downloads) {
  const bool is_initial = !state_.rate_controller.has_capacity() && idle_time_ - start_time_ < kInitialProbeDuration;
  if (unprobed_count_ < (is_initial ? kInitialProbeIntervalPacketCount : kProbeIntervalPacketCount)) return;
  unprobed_count_ = 0;
  request_round(downloads, {.packet_count = compute_burst_size(), .job_size = compute_burst_size()});
}

int LinkPacer::count_packets(Duration duration) const { return static_cast<int>(rate_ * duration / kMaxIpPacketSize); }

// Each repair also waits for the link's schedule, which may cost the last round.
int LinkPacer::count_rounds(const Download& download) const {
  const int round_count = state_.compute_round_count(idle_time_, download.deadline);
  return std::max(state_.compute_round_count(idle_time_ + kRoundDuration / 4 * (round_count - 1), download.deadline),
                  1);
}

void LinkPacer::request_round(const DownloadList& downloads, Round round) {
  for (Download* download : downloads) {
    if (!request_download(round, *download)) break;
  }
  const int lane_size = std::ranges::max(round.lanes, {}, &Lane::packet_count).packet_count;
  idle_time_ += (kMaxIpPacketSize * lane_size * std::ssize(round.lanes) + kStatusSize * round.job_count) / rate_;
}

bool LinkPacer::request_download(Round& round, Download& download) {
  const int round_count = count_rounds(download);
  const double loss = std::min(state_.rate_controller.get_link_loss(), kMaxCopyLoss);
  const int max_copy_count = state_.policy.repair_copies
                                 ? std::clamp(count_packets(kMaxCopyDuration), 1, kMaxCopyPacketCount) /
                                       std::max(download.get_missing_count(), 1)
                                 : 1;
  for (int part_index = 0; part_index < std::ssize(download.get_parts()); ++part_index) {
    PartDownload& part = download.get_part(part_index);
    while (const PacketMask missing = backlog_.get_requestable_packets(download, part_index)) {
      if (round.packet_count <= 0) return false;
      const PacketMask repairs = missing & part.requested;
      const PacketMask packets = request_job(round, download, part_index, repairs != 0 ? repairs : missing);
      if (packets == 0) return false;
      if (repairs == 0) continue;
      const bool was_repaired = (packets & part.requested_twice) != 0;
      const int copy_count = std::min(compute_repair_copy_count(loss, round_count, was_repaired), max_copy_count);
      for (int copy_index = 1; copy_index < copy_count; ++copy_index) request_job(round, download, part_index, packets);
      part.requested_twice |= packets;
      if (round_count == 1) part.hedged |= packets;
    }
  }
  return true;
}

PacketMask LinkPacer::request_job(Round& round, Download& download, int part_index, PacketMask packets) {
  Lane& lane = *std::ranges::min_element(round.lanes, {}, &Lane::packet_count);
  PathId& packet_sender = download.get_part(part_index).senders[std::countr_zero(packets)];
  Path* path = select_sender(round, lane, packet_sender);
  if (path == nullptr) return 0;
  const Duration packet_interval = kMaxIpPacketSize / rate_;
  const Duration lane_interval = packet_interval * std::ssize(round.lanes);
  // Queueing and jitter disturb the smoothed round trips by more than a shallow queue absorbs.
  const TimePoint send_time = idle_time_ + packet_interval * (&lane - round.lanes.data()) +
                              lane_interval * lane.packet_count + base_rtt_ - path->get_estimates().get_base_rtt();
  const int job_size = round.job_size - (round.is_train && lane.packet_count < round.job_size ? lane.packet_count : 0);
  packets = select_lowest_packets(packets, std::min(job_size, path->get_available_count(send_time)));
  if (packets == 0) return 0;
  const bool is_last_round = count_rounds(download) <= 1;
  state_.request_packets(*path, download, part_index, packets, send_time,
                         state_.compute_request_copy_count(kRequestFailureProbability, is_last_round),
                         round.is_train ? std::min(lane_interval, kMaxTrainInterval) : 0us);
  packet_sender = path->get_id();  // A copy goes to another sender.
  const int packet_count = std::popcount(packets);
  if (std::exchange(lane.sender, path->get_id()) != path->get_id()) lane.run_count = 0;
  lane.run_count += packet_count;
  lane.packet_count += packet_count;
  round.packet_count -= packet_count;
  ++round.job_count;
  charge_sender(*path, packet_count);
  return packets;
}

Path* LinkPacer::select_sender(const Round& round, const Lane& lane, PathId avoided_sender) {
  const auto rank_sender = [&](const Path* path) {
    const bool continues_run =
        path->get_id() == lane.sender &&
        kMaxIpPacketSize * lane.run_count < path->get_usable_rate() * kMaxRunDuration * std::ssize(round.lanes);
    // A repair that waits in a sender's queue would miss its round.
    const bool suits_repair = path->get_id() != avoided_sender && path->get_backlog() <= kTolerableBacklog;
    const auto lane_count = std::ranges::count(round.lanes, path->get_id(), &Lane::sender);
    return std::tuple{path->get_available_count(idle_time_) > 0, avoided_sender == 0 || suits_repair, continues_run,
                      credits_[path->get_id()] - static_cast<double>(lane_count * round.job_size)};
  };
  Path* path = std::ranges::max(state_.senders, {}, rank_sender);
  return path->get_available_count(idle_time_) > 0 ? path : nullptr;
}

void LinkPacer::charge_sender(const Path& path, int packet_count) {
  const SenderRates rates = divide_fetch_rate(state_, state_.profile.get_rate());
  DataRate total_rate;
  for (const DataRate rate : rates) total_rate += rate;
  if (total_rate <= DataRate{}) return;
  for (std::size_t index = 0; index < rates.size(); ++index)
    credits_[state_.senders[index]->get_id()] += packet_count * (rates[index] / total_rate);
  credits_[path.get_id()] -= packet_count;
  for (auto& [id, credit] : credits_) credit = std::clamp<double>(credit, -kMaxCredit, kMaxCredit);
}

}  // namespace braidcast
