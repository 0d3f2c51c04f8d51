// A multiplexer that has lost its source keeps sending filler: null packets, tables and clock references.
#pragma once

#include <bitset>
#include <deque>

#include "media/ts/packet.h"
#include "media/ts/packet_run.h"

namespace braidcast {

// Tells media from filler, without the tables: media is the payload of a PID that carries PES packets or is scrambled.
class MediaDetector {
 public:
  // Returns whether any of `packets` has media.
  bool read_packets(ByteView packets);

 private:
  std::bitset<kPidCount> media_pids_;
};

// Passes filler only next to media, so that a feed of filler alone counts as no input.
class FillerGate {
 public:
  // Filler passes at once up to this long after media.
  static constexpr Duration kOpenDuration = 200ms;
  // Later filler waits this long for more media, and is then discarded.
  static constexpr Duration kMaxQueueDuration = 1s;

  // Returns `run` behind the filler that waited for it, or std::nullopt if `run` has to wait.
  std::optional<PacketRun> filter_run(PacketRun run);

  // Whether filler alone has kept arriving until `now`.
  [[nodiscard]] bool has_only_filler(TimePoint now) const {
    return !queue_.empty() && now - queue_.back().ingest_time < kMaxQueueDuration &&
           queue_.back().ingest_time - queue_.front().ingest_time > kOpenDuration;
  }

 private:
  MediaDetector detector_;
  TimePoint last_media_time_ = kDistantPast;
  std::deque<PacketRun> queue_;
  Continuity continuity_ = Continuity::kContinuous;  // The most severe one since the last run that passed.
};

}  // namespace braidcast
