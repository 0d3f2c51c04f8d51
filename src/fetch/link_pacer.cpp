#include "fetch/link_pacer.h"

#include <algorithm>
#include <bit>

#include "fetch/repair_planner.h"

namespace braidcast {
namespace {

// Multiples of the stream's rate. A wider link absorbs colliding bursts. Below the lower rate, only some segments fit,
// and the range allocator selects them.
constexpr double kNarrowLinkFactor = 2;
constexpr double kMinRateFactor = 0.95;
constexpr double kExitRateFactor = 0.8;      // Each change of mode disturbs the schedule.
constexpr Duration kModeHoldDuration = 30s;  // Pacing removes the evidence for it.
// A paced fetch starts a round trip after a part exists, so the live delay must leave this many repair rounds beyond.
constexpr int kMinRoundCount = 3;
constexpr double kLastPartDelayFactor = 1.3;  // Of a segment's duration: until its last part is replicated and sent.

// Multiples of the loss-adjusted demand. A policer or jitter hides the link's rate, which may then be the lowest to
// which `recovery` applies. A long queue drains only below that.
constexpr double kMeasuredLinkFactor = 2;
constexpr double kUnmeasuredLinkFactor = 1.25;
constexpr double kQueuedLinkFactor = 1.1;
constexpr Duration kLongQueueDelay = 50ms;
constexpr double kMaxRandomLoss = 0.1;  // More is an overflow, which a higher rate would not make up for.
constexpr DataSize kStatusSize{160};    // Follows each burst.
constexpr double kStatusShare = 0.02;   // Of the link, which the rate controller's limit has already deducted.

// How far the schedule runs ahead. A repair waits for half of this on average, and each extension costs a request.
constexpr Duration kHorizon = 70ms;
constexpr Duration kWakeupLead = 5ms;
constexpr Duration kMaxBurstDuration = 40ms;
constexpr Duration kMinQueueDuration = 5ms;  // What the shallowest queue or token bucket holds.
// Smaller bursts measure nothing, so one of the BurstSizer's minimum is sent once in this many packets.
constexpr int kProbeIntervalPacketCount = 100;
// Successive bursts go to one sender, and so share a request, while it can send them in this time.
constexpr Duration kMaxRunDuration = 30ms;

constexpr int kLengthProbePacketCount = 8;  // Of a last part before the commit. Any of its packets tells its length.
constexpr int kMaxCopyPacketCount = 48;
constexpr double kMaxCopyLoss = 0.15;
// A lost request leaves its time on the link unused.
constexpr double kRequestFailureProbability = 0.002;

double estimate_delivery_ratio(const FetchState& state) {
  return 1 - std::min(state.rate_controller.get_link_loss(), kMaxRandomLoss);
}

}  // namespace

void LinkPacer::update_mode(TimePoint now) {
  if (state_.is_replica || !state_.policy.link_pacing || state_.senders.empty() || state_.downloads.empty()) return;
  const RateController& controller = state_.rate_controller;
  const DataRate stream_rate = state_.profile.get_rate();
  if (controller.get_link_rate() < stream_rate * kNarrowLinkFactor ||
      controller.get_max_burst_size() < BurstSizer::kInitialBurstSize) {
    constraint_time_ = now;
  }
  const auto is_sufficient = [&] {
    const Download& newest = state_.downloads.back();
    const Duration rtt = get_base_rtt();
    const Duration fetch_duration = scale_duration(state_.profile.get_segment_duration(), kLastPartDelayFactor) +
                                    rtt * 3 / 2 + (rtt + kRepairMargin) * kMinRoundCount;
    return newest.ingest_time + fetch_duration < newest.deadline &&
           std::min(controller.get_link_rate(), compute_max_sender_rate(state_)) >
               stream_rate * (state_.is_paced ? kExitRateFactor : kMinRateFactor);
  };
  const bool is_paced = now - constraint_time_ < kModeHoldDuration && is_sufficient();
  if (is_paced && !state_.is_paced) withdraw_jobs(now);
  state_.is_paced = is_paced;
  state_.rate_controller.set_paced(is_paced);
}

// The jobs that were planned before the link was known would overflow it for another second.
void LinkPacer::withdraw_jobs(TimePoint now) {
  idle_time_ = now + kHorizon;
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

Duration LinkPacer::get_base_rtt() const {
  Duration base_rtt{};
  for (const Path* sender : state_.senders) base_rtt = std::max(base_rtt, sender->get_estimates().get_base_rtt());
  return base_rtt;
}

DataRate LinkPacer::compute_rate() const {
  const RateController& controller = state_.rate_controller;
  double factor = controller.has_exact_capacity() ? kMeasuredLinkFactor : kUnmeasuredLinkFactor;
  if (controller.get_queue_delay() > kLongQueueDelay) factor = kQueuedLinkFactor;
  const DataRate delivery_rate = std::min(state_.profile.get_rate() * factor, compute_max_sender_rate(state_));
  return std::min(controller.get_link_rate() * (1 + kStatusShare), delivery_rate / estimate_delivery_ratio(state_));
}

// The second newest of the senders' edges, so that one false claim cannot make the other senders look late.
Edge LinkPacer::find_confirmed_edge() const {
  absl::InlinedVector<Edge, 12> edges;
  for (const Path* path : state_.senders) edges.push_back(path->get_status().edge);
  std::ranges::sort(edges, std::greater{}, [](const Edge& edge) { return std::pair{edge.segment, edge.part_index}; });
  return edges[std::min<std::size_t>(edges.size() - 1, 1)];
}

bool LinkPacer::is_feasible(const Download& download) const {
  DataSize size = state_.profile.get_rate() * state_.profile.get_segment_duration();
  if (download.planned_count > 0) {
    size = kMaxIpPacketSize * download.get_missing_count();
  } else if (download.has_end()) {
    size = kMaxIpPacketSize * download.get_packet_count();
  }
  if (size < kMaxIpPacketSize * kPacketsPerPart) return true;
  const double loss = state_.rate_controller.get_link_loss();
  const int repair_round_count = loss > 0.05 ? 2 : loss > 0.005 ? 1 : 0;
  const TimePoint end_time = idle_time_ + size / (rate_ * estimate_delivery_ratio(state_)) + state_.rtt;
  return end_time + (state_.rtt + kRepairMargin) * repair_round_count <= download.deadline;
}

TimePoint LinkPacer::request_packets(TimePoint now) {
  if (state_.senders.empty()) return kNever;
  if (now < idle_time_ - kWakeupLead) return idle_time_ - kWakeupLead;
  idle_time_ = std::max(idle_time_, now);
  rate_ = compute_rate();
  run_packet_count_ = 0;
  const Edge edge = find_confirmed_edge();
  for (Download& download : state_.downloads) {
    if (download.is_abandoned || now >= download.deadline) continue;
    if (download.get_segment() == edge.segment && !download.has_end()) download.mark_known(now, edge.part_index);
    if (download.get_known_time(0) == kNever) continue;
    if (state_.policy.whole_skips && !is_feasible(download)) {
      // A segment of unknown size may be smaller than the mean.
      if (download.planned_count > 0 || download.has_end()) state_.abandon_download(now, download);
      continue;
    }
    download.planned_count = kMaxPacketCount;
    if (request_download(now, download, edge)) return std::max(idle_time_ - kWakeupLead, now + kHorizon / 2);
  }
  return kNever;
}

bool LinkPacer::request_download(TimePoint now, Download& download, const Edge& edge) {
  const int round_count = state_.compute_round_count(idle_time_, download.deadline);
  if (round_count == 0) return false;
  const double loss = std::min(state_.rate_controller.get_link_loss(), kMaxCopyLoss);
  const int max_copy_count =
      state_.policy.repair_copies ? kMaxCopyPacketCount / std::max(download.get_missing_count(), 1) : 1;
  const bool lacks_length = !download.has_end() && download.get_segment() == edge.segment && edge.is_last_part;
  for (int part_index = 0; part_index < std::ssize(download.get_parts()); ++part_index) {
    PartDownload& part = download.get_part(part_index);
    const PacketMask existing =
        make_prefix_mask(lacks_length && part_index == edge.part_index ? kLengthProbePacketCount : kPacketsPerPart);
    while (const PacketMask missing = download.get_missing_packets(part_index) & existing) {
      if (idle_time_ >= now + kHorizon) return true;
      const PacketMask repairs = missing & part.requested;
      const PacketMask burst = request_burst(download, part_index, repairs != 0 ? repairs : missing);
      if (burst == 0) return true;
      if (repairs == 0) continue;
      const bool was_repaired = (burst & part.requested_twice) != 0;
      const int copy_count = std::min(compute_repair_copy_count(loss, round_count, was_repaired), max_copy_count);
      for (int copy_index = 1; copy_index < copy_count; ++copy_index) request_burst(download, part_index, burst);
      part.requested_twice |= burst;
      if (round_count == 1) part.hedged |= burst;
    }
  }
  return false;
}

PacketMask LinkPacer::request_burst(Download& download, int part_index, PacketMask packets) {
  PathId& packet_sender = download.get_part(part_index).senders[std::countr_zero(packets)];
  Path* path = select_sender(packet_sender);
  if (path == nullptr) return 0;
  // Queueing and jitter disturb the smoothed round trips by more than a shallow queue absorbs.
  const TimePoint send_time = idle_time_ + get_base_rtt() - path->get_estimates().get_base_rtt();
  const int burst_size = select_burst_size(std::popcount(packets));
  packets = select_lowest_packets(packets, std::min(burst_size, path->get_available_count(send_time)));
  if (packets == 0) return 0;
  const bool is_last_round = state_.compute_round_count(idle_time_, download.deadline) <= 1;
  state_.request_packets(*path, download, part_index, packets, send_time,
                         state_.compute_request_copy_count(kRequestFailureProbability, is_last_round));
  packet_sender = path->get_id();  // A copy goes to another sender.
  idle_time_ += (kMaxIpPacketSize * std::popcount(packets) + kStatusSize) / rate_;
  charge_sender(*path, std::popcount(packets));
  return packets;
}

int LinkPacer::select_burst_size(int packet_count) {
  constexpr int kProbeSize = BurstSizer::kMinBurstSize;
  const auto count_packets = [&](Duration duration) { return static_cast<int>(rate_ * duration / kMaxIpPacketSize); };
  // Two thirds of the limit leave room for timing errors, and still let the limit grow.
  if (const int limit = state_.rate_controller.get_max_burst_size(); limit > kProbeSize)
    return std::max(std::min((2 * limit + 2) / 3, count_packets(kMaxBurstDuration)), kProbeSize);
  if (packet_count >= kProbeSize && idle_time_ - probe_time_ > kMaxIpPacketSize * kProbeIntervalPacketCount / rate_) {
    probe_time_ = idle_time_;
    return kProbeSize;
  }
  return std::clamp(count_packets(kMinQueueDuration), 1, kProbeSize - 1);
}

Path* LinkPacer::select_sender(PathId avoided_sender) {
  const auto rank_sender = [&](const Path* path) {
    const bool continues_run = path->get_id() == last_sender_ && run_packet_count_ > 0 &&
                               kMaxIpPacketSize * run_packet_count_ < path->get_usable_rate() * kMaxRunDuration;
    return std::tuple{path->get_available_count(idle_time_) > 0, path->get_id() != avoided_sender, continues_run,
                      credits_[path->get_id()]};
  };
  Path* path = std::ranges::max(state_.senders, {}, rank_sender);
  return path->get_available_count(idle_time_) > 0 ? path : nullptr;
}

void LinkPacer::charge_sender(const Path& path, int packet_count) {
  if (std::exchange(last_sender_, path.get_id()) != path.get_id()) run_packet_count_ = 0;
  run_packet_count_ += packet_count;
  const SenderRates rates = divide_fetch_rate(state_, state_.profile.get_rate());
  DataRate total_rate;
  for (const DataRate rate : rates) total_rate += rate;
  if (total_rate <= DataRate{}) return;
  for (std::size_t index = 0; index < rates.size(); ++index)
    credits_[state_.senders[index]->get_id()] += packet_count * (rates[index] / total_rate);
  credits_[path.get_id()] -= packet_count;
}

}  // namespace braidcast
