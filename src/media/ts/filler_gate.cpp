#include "media/ts/filler_gate.h"

#include <bitstream/mpeg/pes.h>

#include <algorithm>
#include <utility>

namespace braidcast {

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
  if (run.continuity >= Continuity::kNewSender) queue_.clear();
  continuity_ = std::max(continuity_, run.continuity);
  while (!queue_.empty() && run.ingest_time - queue_.front().ingest_time > kMaxQueueDuration) queue_.pop_front();

  if (detector_.read_packets(run.packets)) last_media_time_ = run.ingest_time;
  if (run.ingest_time - last_media_time_ > kOpenDuration) {
    queue_.push_back(std::move(run));
    return std::nullopt;
  }
  Bytes filler;
  for (; !queue_.empty(); queue_.pop_front()) append_bytes(filler, queue_.front().packets);
  run.packets.insert(run.packets.begin(), filler.begin(), filler.end());
  run.continuity = std::exchange(continuity_, Continuity::kContinuous);
  return run;
}

}  // namespace braidcast
