#pragma once

#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "media/sources/repeat_filter.h"
#include "media/sources/rtp_receiver.h"
#include "media/ts/duplicate_filter.h"
#include "media/ts/filler_gate.h"
#include "media/ts/packet_framer.h"

namespace braidcast {

struct SenderMessage {
  std::string sender;  // Its address and port.
  Bytes bytes;
  TimePoint arrival_time{};
  Continuity continuity = Continuity::kContinuous;  // kBroken means that the socket overflowed, for all its senders.
  bool is_numbered = false;      // The transport puts messages in order, and marks every loss in `continuity`.
  Duration delay{};              // See InputTransport.
  std::string_view destination;  // Equal for all receivers of a UDP datagram. Empty if the sender can buffer media.
  bool is_remuxed = false;       // See InputTransport.
};

// One stream that reaches a network input: the datagrams of one sender, or the copies of one RTP stream. Turns them
// into a queue of whole transport packets. Performs no I/O and reads no clock.
class Feed {
 public:
  // `rtp_packet`, here and below, is the result of parse_rtp_packet for `message`.
  Feed(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet);

  // Returns whether `message` belongs to this feed. Forgets a sender that turns out not to send a copy.
  bool claim_message(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet);
  // Whether `message` continues a new RTP sequence. That of a restarted sender can run into the numbers of its old
  // feed.
  [[nodiscard]] bool extends_new_sequence(const SenderMessage& message, const RtpPacket& packet) const {
    return rtp_ && senders_.contains({message.sender, packet.ssrc}) && rtp_->extends_probation(packet);
  }
  [[nodiscard]] bool has_received(const RtpPacket& packet) const { return rtp_ && rtp_->has_received(packet); }
  // Takes over the senders and the waiting packets of `copy`, which carries the same RTP stream.
  void merge_feed(const Feed& copy);

  void receive_message(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet);
  void record_overflow(TimePoint now) { overflow_time_ = now; }
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  // Makes this feed the one that `filter` passes on. `previous` is null for the first.
  void take_over(Feed* previous, RepeatFilter& filter);
  // Passes the queue through `filter` to `output`.
  void take_runs(RepeatFilter& filter, std::vector<PacketRun>& output);
  // For a waiting feed. The discarded runs measure its lag behind `history`.
  void discard_runs_before(TimePoint time, const PacketHistory& history);
  // Call it when the feed that its lag refers to is replaced.
  void reset_lag() { lock_.lag.reset(); }
  std::size_t take_discarded_size() { return std::exchange(discarded_size_, 0); }

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const InputTransport& get_transport() const { return transport_; }
  // The arrival time of the oldest message that is not yet in the queue, or kNever.
  [[nodiscard]] TimePoint get_horizon() const { return rtp_ ? rtp_->get_next_arrival_time() : kNever; }
  // See SourceData::held_media_time.
  [[nodiscard]] TimePoint get_held_media_time() const;
  [[nodiscard]] Duration get_max_wait(TimePoint time) const { return rtp_ ? rtp_->get_max_wait(time) : Duration{}; }
  [[nodiscard]] TimePoint get_last_message_time() const { return last_message_time_; }
  // Whether both had media at the same time, and so are not one sender that restarted or changed its address.
  [[nodiscard]] bool has_overlap(const Feed& previous) const { return first_media_time_ < previous.last_media_time_; }
  [[nodiscard]] bool has_packets() const { return last_packet_time_ != kDistantPast; }
  [[nodiscard]] TimePoint get_last_media_time() const { return last_media_time_; }
  // Names what the sender sends, in words that follow "input is", if that is not MPEG-TS.
  [[nodiscard]] std::optional<std::string> identify_unsupported_format() const;

 private:
  void complete_last_packet(const Feed& previous);
  void append_datagram(TimePoint arrival_time, ByteView datagram, Continuity continuity);
  // `run` describes `data`, and gets its whole packets.
  void append_data(ByteView data, PacketRun run);

  std::string name_;
  InputTransport transport_;
  std::set<std::pair<std::string, std::uint32_t>>
      senders_;  // Addresses and SSRCs. Copies may differ in both (RFC 7198).
  std::optional<RtpReceiver> rtp_;
  MediaDetector rtp_media_detector_;  // Reads the packets in the order of their arrival.
  TimePoint rtp_media_time_ = kDistantPast;
  DuplicateFilter duplicate_filter_;
  PacketFramer framer_;
  Bytes first_fragment_;  // The bytes before the first whole packet, while that is in the queue.
  MediaDetector media_detector_;
  std::deque<PacketRun> runs_;
  SenderLock lock_;
  Continuity continuity_ = Continuity::kContinuous;  // For the next run.
  std::size_t discarded_size_ = 0;
  Bytes unframed_prefix_;                 // The first bytes since the last whole packet.
  std::size_t last_datagram_offset_ = 0;  // In unframed_prefix_.
  TimePoint overflow_time_ = kDistantPast;
  TimePoint last_message_time_ = kDistantPast;
  TimePoint last_packet_time_ = kDistantPast;
  TimePoint first_media_time_ = kNever;
  TimePoint last_media_time_ = kDistantPast;
};

}  // namespace braidcast
