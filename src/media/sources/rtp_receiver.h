#pragma once

#include <deque>
#include <map>
#include <optional>
#include <unordered_map>

#include "media/ts/packet_run.h"

namespace braidcast {

struct RtpPacket {
  std::uint32_t ssrc = 0;
  std::uint16_t sequence_number = 0;
  ByteView payload;
  std::size_t digest = 0;  // Of the sequence number, the timestamp and the payload, which all copies share.
};

// Returns the packet if `datagram` is RTP (RFC 3550) that carries whole transport packets (RFC 2250, Section 2).
std::optional<RtpPacket> parse_rtp_packet(ByteView datagram);
// Whether `datagram` is RTCP on the port of RTP (RFC 5761, Section 4).
bool is_rtcp_packet(ByteView datagram);

// Puts the packets of one run of sequence numbers in order, and merges their copies, as SMPTE ST 2022-7
// does. A sender that restarts gets a new receiver. Performs no I/O and reads no clock.
class RtpReceiver {
 public:
  // How long later packets wait for a missing one.
  static constexpr Duration kReorderTimeout = 50ms;
  // The same, while a second copy of the stream may be up to 500 ms behind.
  static constexpr Duration kMergeTimeout = 600ms;

  // `first_packet` still has to be passed to receive_packet.
  RtpReceiver(TimePoint now, const RtpPacket& first_packet);

  // Whether `packet` has a valid sequence number (RFC 3550, Appendix A.1).
  [[nodiscard]] bool is_in_sequence(const RtpPacket& packet) const;
  // Whether a copy of `packet` arrived in the last second.
  [[nodiscard]] bool has_received(const RtpPacket& packet) const;
  // Whether another packet with its sequence number did, or is so recent in sequence that `packet` would pass for late.
  [[nodiscard]] bool has_conflict(const RtpPacket& packet) const;
  // Whether `packet` directly follows the first packets, which have yet to be passed on.
  [[nodiscard]] bool extends_probation(const RtpPacket& packet) const {
    return is_on_probation_ && !payloads_.empty() && extend_sequence_number(packet) == payloads_.rbegin()->first + 1;
  }
  // Adds the waiting packets of `copy`. They are all that it has received if it is younger than kMergeTimeout.
  void merge_receiver(const RtpReceiver& copy);

  void receive_packet(TimePoint now, const RtpPacket& packet);
  // Returns the next payload, if it is in sequence or has waited until `now` in vain.
  std::optional<PacketRun> take_payload(TimePoint now);

  // When the next payload arrived, or kNever.
  [[nodiscard]] TimePoint get_next_arrival_time() const;
  // Until when it waits for missing packets.
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] Duration get_max_wait(TimePoint arrival_time) const {
    return arrival_time < merge_end_time_ ? kMergeTimeout : kReorderTimeout;
  }

 private:
  // Records that a second copy of the stream arrives. Its path may return after an outage of any length.
  void expect_copies() { merge_end_time_ = kNever; }
  [[nodiscard]] std::int64_t extend_sequence_number(const RtpPacket& packet) const;

  std::int64_t next_sequence_number_;  // Extended beyond 16 bits.
  TimePoint merge_end_time_;
  TimePoint progress_time_ = kDistantPast;  // When the latest packet arrived that was next in sequence.
  bool is_on_probation_ = true;
  std::map<std::int64_t, PacketRun> payloads_;
  std::map<std::int64_t, PacketRun>::node_type stray_payload_;  // The latest, which its successor can still confirm.
  std::unordered_map<std::uint16_t, std::size_t> digests_;      // By sequence number.
  std::map<std::int64_t, std::size_t> passed_digests_;  // Of the latest payloads that it has returned, at any age.
  std::deque<std::pair<TimePoint, std::uint16_t>> digest_expiry_times_;
};

}  // namespace braidcast
