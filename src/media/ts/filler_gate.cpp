#include "media/ts/filler_gate.h"

#include <bitstream/mpeg/pes.h>

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kMaxFrameInterval = 10s;
// The filler between two frames reaches the viewers in a burst, which must fit one segment.
constexpr std::size_t kMaxFillerSize = 3 << 20;

}  // namespace

bool MediaDetector::read_packets(ByteView packets) {
  bool has_media = false;
  visit_packets(packets, [&](TsPacket packet) {
    const ByteView payload = packet.get_payload();
    if (payload.empty() || packet.get_pid() == kNullPid) return;
    if (packet.starts_unit() && payload.size() >= PES_HEADER_SIZE) {
      media_pids_[packet.get_pid()] =
          pes_validate(payload.data()) && pes_get_streamid(payload.data()) != PES_STREAM_ID_PADDING;
    }
    has_media |= packet.is_scrambled() || media_pids_[packet.get_pid()];
  });
  return has_media;
}

std::optional<PacketRun> FillerGate::filter_run(PacketRun run) {
  const TimePoint now = last_run_time_ = run.ingest_time;
  if (run.continuity >= Continuity::kNewSender) queue_.clear();
  continuity_ = std::max(continuity_, run.continuity);
  if (run.sender_change) sender_change_ = run.sender_change;
  if (!is_lossless_ && (now - last_media_time_ > kMaxFrameInterval || filler_size_ > kMaxFillerSize)) {
    while (!queue_.empty() && now - queue_.front().ingest_time > kMaxQueueDuration) queue_.pop_front();
  }

  if (detector_.read_packets(run.packets)) last_media_time_ = now;
  if (now - last_media_time_ <= kOpenDuration) {
    filler_start_time_ = kNever;
    filler_size_ = 0;
    return flush_queue(std::move(run));
  }
  filler_start_time_ = std::min(filler_start_time_, now);
  filler_size_ += run.packets.size();
  if (is_lossless_ && now - filler_start_time_ >= kMaxQueueDuration) return flush_queue(std::move(run));
  queue_.push_back(std::move(run));
  return std::nullopt;
}

PacketRun FillerGate::flush_queue(PacketRun run) {
  Bytes filler;
  for (; !queue_.empty(); queue_.pop_front()) append_bytes(filler, queue_.front().packets);
  run.packets.insert(run.packets.begin(), filler.begin(), filler.end());
  run.continuity = std::exchange(continuity_, Continuity::kContinuous);
  run.sender_change = std::exchange(sender_change_, std::nullopt);
  return run;
}

}  // namespace braidcast
