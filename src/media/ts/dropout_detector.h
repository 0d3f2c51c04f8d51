#pragma once

#include <optional>

#include "common/time.h"
#include "media/ts/packet.h"

namespace braidcast {

// Finds an isolated step in the timestamps of a stream whose rate is otherwise constant. The stream cannot show whether
// that media was lost or never encoded.
class DropoutDetector {
 public:
  // Records that `unit_count` frames or bytes lie between two timestamps that are `interval` apart. Returns the
  // duration of a dropout once the rate after it has proved to be the same, and otherwise 0.
  Duration add_interval(Duration interval, std::int64_t unit_count = 1);
  // Records that the rate is known to vary.
  void record_irregularity();
  // Returns std::nullopt unless the rate has been constant.
  [[nodiscard]] std::optional<Duration> compute_duration(std::int64_t unit_count) const {
    return steady_duration_ > 0s ? std::optional(interval_ * unit_count / unit_count_) : std::nullopt;
  }

 private:
  Duration interval_{};  // The last one without a dropout.
  std::int64_t unit_count_ = 1;
  Duration steady_duration_{};
  Duration pending_duration_{};
  bool has_irregularity_ = false;
};

// Applies it to the PES packets of one audio stream. ffmpeg puts about 16 transport packets in each, so the loss of one
// often leaves the continuity counter intact.
class AudioDropoutDetector {
 public:
  // `timestamp` is that of the PES packet that `packet` starts. Returns the same as DropoutDetector::add_interval.
  Duration read_packet(TsPacket packet, std::optional<std::uint64_t> timestamp);
  // Of the latest PES packet so far, at the rate of the earlier ones. An encoder's last one is usually shorter.
  [[nodiscard]] std::optional<Duration> compute_pes_duration() const;

 private:
  DropoutDetector detector_;
  std::optional<std::uint64_t> timestamp_;
  Bytes pes_packet_;
};

}  // namespace braidcast
