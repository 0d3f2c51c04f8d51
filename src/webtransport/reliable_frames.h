// QUIC's loss recovery (RFC 9002) for the few frames that a server must deliver. Packets of datagrams leave no record,
// and there is no congestion window: the viewer repairs its own losses and controls its own rate.
#pragma once

#include <optional>

#include "common/time.h"
#include "webtransport/quic_frames.h"

namespace braidcast {

// RFC 9002, Section 5.
class QuicRttEstimator {
 public:
  void add_sample(Duration rtt, Duration ack_delay);
  // Without the peer's max_ack_delay.
  [[nodiscard]] Duration get_probe_timeout() const { return smoothed_rtt_ + std::max<Duration>(4 * variation_, 1ms); }

 private:
  // The RFC's 333 ms would repeat a lost handshake packet only after 1 s.
  Duration smoothed_rtt_ = 100ms;
  Duration variation_ = 50ms;
  std::optional<Duration> min_rtt_;
};

// The unacknowledged frames of one packet number space.
class ReliableFrames {
 public:
  void add_frame(Bytes frame) { entries_.push_back({std::move(frame)}); }
  // Appends the unsent frames that keep `output` within `max_size`, as part of packet `number`. Returns whether any.
  bool append_frames(TimePoint now, std::int64_t number, std::size_t max_size, Bytes& output);
  // Returns the time since the largest acknowledged packet was sent, if that has newly delivered a frame.
  std::optional<Duration> receive_ack(TimePoint now, const AckFrame& ack);
  // Both make all frames unsent. The second does so only at the probe timeout, which it doubles.
  void repeat_frames();
  void process_timeout(TimePoint now, Duration probe_timeout);

  [[nodiscard]] TimePoint get_next_timeout(Duration probe_timeout) const;
  [[nodiscard]] bool has_unsent_frames() const;
  [[nodiscard]] std::size_t get_frame_count() const { return entries_.size(); }

 private:
  struct Transmission {
    std::int64_t number = -1;
    TimePoint time;
  };
  struct Entry {
    Bytes frame;
    // The latest first. With a round trip above the probe timeout, an earlier one is acknowledged.
    std::array<Transmission, 3> transmissions;
    bool is_sent = false;
  };

  std::vector<Entry> entries_;
  int timeout_count_ = 0;
};

}  // namespace braidcast
