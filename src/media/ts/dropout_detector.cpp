#include "media/ts/dropout_detector.h"

#include <bitstream/mpeg/aac.h>
#include <bitstream/mpeg/pes.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "media/ts/timeline.h"

namespace braidcast {
namespace {

// For how long the rate must have been constant: from the stream's start, after an irregularity, and after a dropout.
constexpr Duration kInitialSteadyDuration = 1s;
constexpr Duration kSteadyDuration = 8s;
constexpr Duration kConfirmationDuration = 400ms;
constexpr std::size_t kMaxPesPacketSize = PES_HEADER_SIZE + UINT16_MAX;
// A longer step is a pause or a splice, because such an outage would show in the other streams.
constexpr Duration kMaxAudioInterval = 1s;

// AAC frames vary in size. The other common codecs have a constant bitrate, so their units are bytes.
std::int64_t count_audio_units(ByteView pes_packet) {
  const auto skip_bytes = [&](std::size_t size) { pes_packet = pes_packet.subspan(std::min(size, pes_packet.size())); };
  skip_bytes(PES_HEADER_SIZE_NOPTS + pes_get_headerlength(pes_packet.data()));
  std::int64_t frame_count = 0;
  for (; pes_packet.size() >= ADTS_HEADER_SIZE && pes_packet[0] == 0xFF && (pes_packet[1] & 0xF6) == 0xF0;
       ++frame_count) {
    skip_bytes(std::max<std::size_t>(adts_get_length(pes_packet.data()), ADTS_HEADER_SIZE));
  }
  return frame_count > 0 ? frame_count : std::max<std::int64_t>(std::ssize(pes_packet), 1);
}

}  // namespace

Duration DropoutDetector::add_interval(Duration interval, std::int64_t unit_count) {
  const Duration expected_interval = interval_ * unit_count / unit_count_;
  const Duration excess = interval - expected_interval;
  // The tolerance covers timestamps that were rounded to milliseconds.
  const bool is_steady = expected_interval == 0s || abs(excess) < expected_interval / 8;
  // Unlike a splice, a loss takes whole frames.
  const double missing_count = is_steady ? 0 : to_seconds(excess) / to_seconds(expected_interval);
  const bool is_whole = unit_count > 1 || std::abs(std::remainder(missing_count, 1)) < (1 + missing_count) / 16;
  const bool is_dropout = missing_count > 2.0 / 3 && is_whole &&
                          steady_duration_ >= (has_irregularity_ ? kSteadyDuration : kInitialSteadyDuration);
  if (is_steady) {
    steady_duration_ += interval;
  } else {
    record_irregularity();
  }
  if (is_dropout) {
    pending_duration_ = excess;
  } else {
    interval_ = interval;
    unit_count_ = unit_count;
  }
  return steady_duration_ >= kConfirmationDuration ? std::exchange(pending_duration_, {}) : Duration{};
}

void DropoutDetector::record_irregularity() {
  steady_duration_ = pending_duration_ = {};
  has_irregularity_ = true;
}

Duration AudioDropoutDetector::read_packet(TsPacket packet, std::optional<std::uint64_t> timestamp) {
  Duration duration{};
  if (packet.starts_unit()) {
    if (timestamp && timestamp_) {
      const auto interval = std::chrono::round<Duration>(subtract_timestamps(*timestamp, *timestamp_));
      if (interval > 0s && interval <= kMaxAudioInterval) {
        duration = detector_.add_interval(interval, count_audio_units(pes_packet_));
      }
    }
    timestamp_ = timestamp;
    pes_packet_.clear();
  }
  if (pes_packet_.size() < kMaxPesPacketSize) append_bytes(pes_packet_, packet.get_payload());
  return duration;
}

std::optional<Duration> AudioDropoutDetector::compute_pes_duration() const {
  return timestamp_ ? detector_.compute_duration(count_audio_units(pes_packet_)) : std::nullopt;
}

}  // namespace braidcast
