#include "fetch/paced_backlog.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

constexpr int kLengthProbePacketCount = 8;  // Of a last part before the commit. Any of its packets tells its length.
constexpr Duration kNegligibleDuration = 200ms;  // Of the link's time: what the rest of a segment may always take.

constexpr int kSufficientRoundCount = 5;
constexpr double kPredictionMargin = 1.05;     // A request for a packet that does not exist costs less than a late one.
constexpr Duration kReplicationMargin = 10ms;  // Two senders confirm a part, and the others may be later.
constexpr Duration kMaxReplicationDelay = 400ms;
constexpr Duration kOverdueMargin = 100ms;  // After this, the publisher has stalled or the segment is longer.

}  // namespace

// The second newest of the senders' edges, so that one false claim cannot make the other senders look late.
Edge PacedBacklog::find_confirmed_edge() const {
  absl::InlinedVector<Edge, 12> edges;
  for (const Path* path : state_.senders) edges.push_back(path->get_status().edge);
  std::ranges::sort(edges, std::greater{}, [](const Edge& edge) { return std::pair{edge.segment, edge.part_index}; });
  return edges[std::min<std::size_t>(edges.size() - 1, 1)];
}

void PacedBacklog::record_edge(TimePoint now, Download& download) {
  if (download.get_segment() != edge_.segment) return;
  if (!download.has_end()) download.mark_known(now, edge_.part_index);
  if (!edge_.is_last_part || std::exchange(ended_segment_, edge_.segment) == edge_.segment) return;
  const TimePoint end_time = download.ingest_time + state_.profile.get_segment_duration();
  const Duration delay = std::min(download.get_known_time(edge_.part_index), now) - base_rtt_ - end_time;
  replication_delay_ +=
      (std::clamp<Duration>(delay + kReplicationMargin, 0ms, kMaxReplicationDelay) - replication_delay_) / 4;
}

bool PacedBacklog::is_feasible(const Download& download, DataRate delivery_rate) const {
  const DataRate stream_rate = state_.profile.get_rate();
  const Duration segment_duration = state_.profile.get_segment_duration();
  DataSize size = stream_rate * segment_duration;
  if (download.planned_count > 0) {
    size = kMaxIpPacketSize * count_requestable_packets(download);
  } else if (download.has_end()) {
    size = kMaxIpPacketSize * download.get_packet_count();
  }
  if (size / delivery_rate < kNegligibleDuration) return true;
  const TimePoint end_time = send_time_ + size / delivery_rate;
  if (end_time + state_.rtt > download.deadline) return false;
  // Too few repair rounds are worth an attempt if the next segment makes up for the delay, or will have them all.
  const Duration catch_up_time =
      std::max<Duration>(scale_duration(segment_duration, 1 - stream_rate / delivery_rate), 0ms);
  const Duration part_interval = std::min(kMaxIpPacketSize * kPacketsPerPart / stream_rate, segment_duration);
  if (end_time < predict_end_time(download) + part_interval + catch_up_time) return true;
  const int repair_round_count = state_.rate_controller.compute_min_repair_round_count();
  return end_time + state_.rtt + (state_.rtt + kRepairMargin) * repair_round_count - catch_up_time <= download.deadline;
}

bool PacedBacklog::needs_prediction(const Download& download, DataRate delivery_rate) const {
  const int packet_count = state_.profile.get_high_packet_count();
  const Duration tail_duration =
      std::max(kMaxIpPacketSize * std::min(packet_count, kPacketsPerPart) / delivery_rate,
               kMaxIpPacketSize * packet_count / delivery_rate - state_.profile.get_segment_duration());
  const TimePoint end_time = predict_end_time(download) + state_.rtt + tail_duration;
  return state_.compute_round_count(end_time, download.deadline) < kSufficientRoundCount;
}

Duration PacedBacklog::estimate_part_interval(TimePoint now, const Download& download, int known_count) const {
  const Duration segment_duration = state_.profile.get_segment_duration();
  const int high_count = state_.profile.get_high_packet_count();
  const TimePoint start_time = predict_start_time(download);
  // The next part was not there when the newest announcements were written.
  const Duration min_interval = (now - state_.rtt - start_time) / (known_count + 1);
  if (known_count > 0) {
    return std::max({(download.get_known_time(known_count - 1) - base_rtt_ - start_time) / known_count,
                     segment_duration * kPacketsPerPart / high_count, min_interval});
  }
  // Trains that leave together overflow the queue, so they presume a small segment, whose parts are late.
  const double mean_count = state_.profile.get_rate() * segment_duration / kMaxIpPacketSize;
  const double count = state_.rate_controller.needs_trains(now) ? 2 * mean_count - high_count : mean_count;
  return std::max(scale_duration(segment_duration, kPacketsPerPart / std::max(count, 1.0)), min_interval);
}

int PacedBacklog::predict_packet_count(TimePoint now, const Download& download) {
  const TimePoint end_time = predict_end_time(download);
  if (download.has_end() || download.get_segment() < edge_.segment || now - state_.rtt > end_time + kOverdueMargin)
    return 0;
  const int known_count = download.get_known_part_count();
  const Duration part_interval = estimate_part_interval(now, download, known_count);
  if (send_time_ < end_time) {
    const TimePoint start_time = predict_start_time(download);
    const int part_count = std::clamp(static_cast<int>((send_time_ - start_time) / part_interval), 0, kMaxPartCount);
    next_part_time_ = std::min({next_part_time_, start_time + part_interval * (part_count + 1), end_time});
    return part_count * kPacketsPerPart;
  }
  if (known_count == 0) return state_.profile.get_high_packet_count();
  const bool has_last_part = download.get_segment() == edge_.segment && edge_.is_last_part;
  const double part_count = kPredictionMargin * state_.profile.get_segment_duration() / part_interval;
  return static_cast<int>(std::min<double>(part_count, has_last_part ? known_count : kMaxPartCount) * kPacketsPerPart);
}

DownloadList PacedBacklog::select_downloads(TimePoint now, TimePoint send_time, Duration base_rtt,
                                            DataRate delivery_rate) {
  send_time_ = send_time;
  base_rtt_ = base_rtt;
  edge_ = find_confirmed_edge();
  next_part_time_ = kNever;
  DownloadList downloads;
  for (Download& download : state_.downloads) {
    if (download.is_abandoned || state_.compute_round_count(send_time, download.deadline) == 0) continue;
    record_edge(now, download);
    download.predicted_count = needs_prediction(download, delivery_rate) ? predict_packet_count(now, download) : 0;
    if (download.get_known_time(0) == kNever && download.predicted_count == 0) continue;
    if (state_.policy.whole_skips && !is_feasible(download, delivery_rate)) {
      // A segment of unknown size may be smaller than the mean.
      if (download.planned_count > 0 || download.has_end()) state_.abandon_download(now, download);
      continue;
    }
    download.planned_count = kMaxPacketCount;
    if (download.predicted_count > 0) download.get_part((download.predicted_count - 1) / kPacketsPerPart);
    downloads.push_back(&download);
  }
  return downloads;
}

PacketMask PacedBacklog::get_requestable_packets(const Download& download, int part_index) const {
  const PacketMask predicted = make_position_mask(part_index, download.predicted_count);
  if (download.get_known_time(part_index) == kNever) return predicted & ~download.get_parts()[part_index].requested;
  const bool lacks_length = !download.has_end() && download.get_segment() == edge_.segment && edge_.is_last_part &&
                            part_index == edge_.part_index;
  return download.get_missing_packets(part_index) &
         (predicted | make_prefix_mask(lacks_length ? kLengthProbePacketCount : kPacketsPerPart));
}

int PacedBacklog::count_requestable_packets(const Download& download) const {
  int packet_count = 0;
  for (int index = 0; index < std::ssize(download.get_parts()); ++index)
    packet_count += std::popcount(get_requestable_packets(download, index));
  return packet_count;
}

}  // namespace braidcast
