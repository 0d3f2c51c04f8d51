#include "media/sources/feed.h"

#include <bitstream/ietf/rtp.h>
#include <fmt/core.h>

#include "media/ts/format_check.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxSenderCount = 8;
// A sender of plain MPEG-TS can change to RTP only after a pause this long.
constexpr Duration kMinRestartDuration = 300ms;

}  // namespace

Feed::Feed(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet)
    : name_(message.sender + (rtp_packet ? " over RTP" : "")) {
  if (rtp_packet) rtp_.emplace(message.arrival_time, *rtp_packet);
}

bool Feed::owns_message(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet) const {
  const bool is_known_sender = senders_.contains(message.sender);
  // A datagram from the middle of a plain stream can resemble RTP or RTCP.
  if (!rtp_) {
    return is_known_sender && (message.arrival_time - last_packet_time_ < kMinRestartDuration ||
                               (!rtp_packet && !is_rtcp_packet(message.bytes)));
  }
  // The SSRC does not identify a copy from another address, because many encoders use a constant one.
  return rtp_packet && (has_received(*rtp_packet) || (is_known_sender && rtp_->is_in_sequence(*rtp_packet)));
}

void Feed::merge_feed(TimePoint now, const Feed& copy) {
  senders_.insert(copy.senders_.begin(), copy.senders_.end());
  if (rtp_) rtp_->expect_copies(now);
}

void Feed::receive_message(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet) {
  if (senders_.size() > kMaxSenderCount) senders_.clear();  // Those that still send are recognized again.
  senders_.insert(message.sender);
  last_message_time_ = message.arrival_time;
  if (rtp_ && rtp_packet) {
    rtp_->receive_packet(message.arrival_time, *rtp_packet);
    process_timeouts(message.arrival_time);
  } else {
    const bool has_overflowed = std::exchange(overflow_time_, kDistantPast) != kDistantPast;
    append_data(message.arrival_time, message.bytes, has_overflowed ? Continuity::kBroken : message.continuity);
  }
}

void Feed::process_timeouts(TimePoint now) {
  while (const std::optional<PacketRun> run = rtp_ ? rtp_->take_payload(now) : std::nullopt) {
    const bool has_overflowed =
        run->continuity == Continuity::kAfterLoss && run->ingest_time - overflow_time_ < RtpReceiver::kMergeTimeout;
    append_data(run->ingest_time, run->packets, has_overflowed ? Continuity::kBroken : run->continuity);
  }
}

TimePoint Feed::get_next_timeout() const { return std::min(get_horizon() + get_max_wait(get_horizon()), kNever); }

std::optional<std::string> Feed::identify_unsupported_format() const {
  if (unframed_prefix_.size() < kFormatProbeSize) return std::nullopt;
  const ByteView first = unframed_prefix_;
  const ByteView last = first.subspan(last_datagram_offset_);
  if (last.size() < first.size() && last.size() >= RTP_HEADER_SIZE && rtp_check_hdr(first.data()) &&
      rtp_check_hdr(last.data()) && rtp_get_int_ssrc(first.data()) == rtp_get_int_ssrc(last.data())) {
    return fmt::format("RTP with payload type {} and no 188-byte packets", rtp_get_type(first.data()));
  }
  return std::string(identify_format(first.first(kFormatProbeSize)));
}

void Feed::append_data(TimePoint arrival_time, ByteView data, Continuity continuity) {
  // The halves of two different packets must not be joined.
  if (continuity != Continuity::kContinuous) framer_ = {};
  continuity_ = std::max(continuity_, continuity);
  PacketFramer::Result result = rtp_ ? PacketFramer::Result{{data.begin(), data.end()}} : framer_.append_data(data);
  discarded_size_ += result.discarded_size;
  if (result.packets.empty()) {
    if (unframed_prefix_.size() >= kFormatProbeSize) return;
    last_datagram_offset_ = unframed_prefix_.size();
    return append_bytes(unframed_prefix_, data);
  }
  unframed_prefix_.clear();
  last_packet_time_ = arrival_time;
  if (media_detector_.read_packets(result.packets)) {
    first_media_time_ = std::min(first_media_time_, arrival_time);
    last_media_time_ = std::max(last_media_time_, arrival_time);
  }
  runs_.push_back({arrival_time, std::move(result.packets), std::exchange(continuity_, Continuity::kContinuous)});
}

}  // namespace braidcast
