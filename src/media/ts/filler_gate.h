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

// Holds filler back unless it is next to media, so that a standby can continue at the last byte of the media.
class FillerGate {
 public:
  // Filler passes at once up to this long after media.
  static constexpr Duration kOpenDuration = 200ms;
  // Later filler waits at least this long for more media.
  static constexpr Duration kMaxQueueDuration = 1s;

  // With `is_lossless`, filler passes after that wait. Otherwise it is discarded once it has lasted longer than the
  // time between two frames of a slide show.
  explicit FillerGate(bool is_lossless = false) : is_lossless_(is_lossless) {}

  // Returns `run` behind the filler that waited for it, or std::nullopt if `run` has to wait.
  std::optional<PacketRun> filter_run(PacketRun run);
  // Returns `run` behind all filler that waits.
  PacketRun flush_queue(PacketRun run);

  // Whether filler alone has kept arriving until `now`.
  [[nodiscard]] bool has_only_filler(TimePoint now) const {
    return filler_start_time_ != kNever && now - last_run_time_ < kMaxQueueDuration &&
           last_run_time_ - filler_start_time_ > kOpenDuration;
  }
  // Whether the latest run had media, or directly followed it.
  [[nodiscard]] bool is_open() const { return filler_start_time_ == kNever; }

 private:
  bool is_lossless_;
  MediaDetector detector_;
  TimePoint last_media_time_ = kDistantPast;
  TimePoint last_run_time_ = kDistantPast;
  TimePoint filler_start_time_ = kNever;  // Of the first run since the gate was open.
  std::deque<PacketRun> queue_;
  std::size_t filler_size_ = 0;                      // Since that time.
  Continuity continuity_ = Continuity::kContinuous;  // The most severe one since the last run that passed.
  std::optional<SenderChange> sender_change_;
};

}  // namespace braidcast
