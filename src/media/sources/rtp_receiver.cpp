#include "media/sources/rtp_receiver.h"

#include <bitstream/ietf/rtp.h>

#include <utility>

#include "media/ts/packet.h"

namespace braidcast {
namespace {

// RFC 3550, Appendix A.1.
constexpr int kMaxMisorder = 100;
constexpr int kMaxDropout = 3000;
// RFC 5761, Section 4: RTCP packet types, in the byte that holds RTP's marker and payload type.
constexpr std::uint8_t kFirstRtcpType = 192;
constexpr std::uint8_t kLastRtcpType = 223;
constexpr std::size_t kMaxBufferedCount = 16'384;  // kMergeTimeout at 40 Mbit/s, with one transport packet in each.
constexpr Duration kDigestLifetime = 1s;
constexpr std::size_t kWordSize = 4;

}  // namespace

bool is_rtcp_packet(ByteView datagram) {
  return datagram.size() >= kWordSize && rtp_check_hdr(datagram.data()) && datagram[1] >= kFirstRtcpType &&
         datagram[1] <= kLastRtcpType;
}

std::optional<RtpPacket> parse_rtp_packet(ByteView datagram) {
  if (is_rtcp_packet(datagram)) return std::nullopt;
  if (datagram.size() < RTP_HEADER_SIZE || !rtp_check_hdr(datagram.data())) return std::nullopt;
  std::size_t header_size = RTP_HEADER_SIZE + kWordSize * rtp_get_cc(datagram.data());
  if (rtp_check_extension(datagram.data())) {
    if (datagram.size() < header_size + RTP_EXTENSION_SIZE) return std::nullopt;
    header_size += RTP_EXTENSION_SIZE + kWordSize * rtpx_get_length(&datagram[header_size]);
  }
  const std::size_t padding_size = rtp_check_padding(datagram.data()) ? datagram.back() : 0;
  if (datagram.size() <= header_size + padding_size) return std::nullopt;
  const ByteView payload = datagram.subspan(header_size, datagram.size() - header_size - padding_size);
  if (payload.size() % kTsPacketSize != 0 || payload[0] != kTsSyncByte) return std::nullopt;
  const std::uint16_t sequence_number = rtp_get_seqnum(datagram.data());
  const std::uint64_t header_fields = std::uint64_t{rtp_get_timestamp(datagram.data())} << 16 | sequence_number;
  return RtpPacket{rtp_get_int_ssrc(datagram.data()), sequence_number, payload, hash_bytes(payload) ^ header_fields};
}

// A second copy shows only after its delay, so one is assumed at first.
RtpReceiver::RtpReceiver(TimePoint now, const RtpPacket& first_packet)
    : next_sequence_number_(first_packet.sequence_number), merge_end_time_(now + kDigestLifetime) {}

bool RtpReceiver::is_in_sequence(const RtpPacket& packet) const {
  const std::int64_t number = extend_sequence_number(packet);
  const std::int64_t highest_number = payloads_.empty() ? next_sequence_number_ : payloads_.rbegin()->first;
  return number >= next_sequence_number_ - kMaxMisorder && number < highest_number + kMaxDropout;
}

bool RtpReceiver::has_received(const RtpPacket& packet) const {
  const auto entry = digests_.find(packet.sequence_number);
  return entry != digests_.end() && entry->second == packet.digest;
}

bool RtpReceiver::has_conflict(const RtpPacket& packet) const {
  if (digests_.contains(packet.sequence_number)) return !has_received(packet);
  const auto entry = passed_digests_.find(extend_sequence_number(packet));
  return entry != passed_digests_.end() && entry->second != packet.digest;
}

void RtpReceiver::merge_receiver(const RtpReceiver& copy) {
  expect_copies();
  for (const auto& [number, run] : copy.payloads_) {
    const auto digest = copy.digests_.find(static_cast<std::uint16_t>(number));
    if (digest == copy.digests_.end()) continue;
    receive_packet(run.ingest_time,
                   {.sequence_number = digest->first, .payload = run.packets, .digest = digest->second});
  }
}

void RtpReceiver::receive_packet(TimePoint now, const RtpPacket& packet) {
  const std::int64_t number = extend_sequence_number(packet);
  if (is_on_probation_) next_sequence_number_ = std::min(next_sequence_number_, number);
  if (number < next_sequence_number_ || payloads_.contains(number)) return expect_copies();
  if (number == next_sequence_number_) progress_time_ = now;
  if (auto stray = std::exchange(stray_payload_, {}); stray && stray.key() + 1 == number) {
    payloads_.insert(std::move(stray));
  }
  payloads_.emplace(number, PacketRun{.ingest_time = now,
                                      .packets = {packet.payload.begin(), packet.payload.end()},
                                      .rtp_digest = packet.digest});
  digests_[packet.sequence_number] = packet.digest;
  digest_expiry_times_.emplace_back(now + kDigestLifetime, packet.sequence_number);
}

std::optional<PacketRun> RtpReceiver::take_payload(TimePoint now) {
  for (; !digest_expiry_times_.empty() && digest_expiry_times_.front().first <= now; digest_expiry_times_.pop_front()) {
    digests_.erase(digest_expiry_times_.front().second);
  }
  while (!payloads_.empty()) {
    const std::int64_t number = payloads_.begin()->first;
    const std::int64_t missing_count = number - next_sequence_number_;
    // A new source and a large jump each need two packets in sequence, so that a stray packet changes nothing.
    const auto next = std::next(payloads_.begin());
    const bool has_successor =
        next != payloads_.end() &&
        (next->first == number + 1 || (next->first - number <= kMaxMisorder && payloads_.contains(next->first + 1)));
    const bool is_valid = (!is_on_probation_ && missing_count <= kMaxMisorder) || has_successor;
    const TimePoint arrival_time = get_next_arrival_time();
    const bool can_wait = now < get_next_timeout() && payloads_.size() <= kMaxBufferedCount;
    // The first packet to arrive need not be the first that was sent.
    if (can_wait && (missing_count > 0 || is_on_probation_)) break;

    auto payload = payloads_.extract(payloads_.begin());
    if (!is_valid) {
      stray_payload_ = std::move(payload);
      continue;
    }
    PacketRun run = std::move(payload.mapped());
    // A packet that filled a hole does not make the packets behind it younger.
    run.ingest_time = std::min(arrival_time, get_next_arrival_time());
    if (!std::exchange(is_on_probation_, false) && missing_count > 0) run.continuity = Continuity::kAfterLoss;
    next_sequence_number_ = number + 1;
    passed_digests_.emplace(number, run.rtp_digest);
    if (passed_digests_.size() > kMaxMisorder) passed_digests_.erase(passed_digests_.begin());
    return run;
  }
  return std::nullopt;
}

TimePoint RtpReceiver::get_next_arrival_time() const {
  return payloads_.empty() ? kNever : payloads_.begin()->second.ingest_time;
}

// While a slower path fills the hole from its start, the wait continues.
TimePoint RtpReceiver::get_next_timeout() const {
  if (payloads_.empty()) return kNever;
  const TimePoint arrival_time = get_next_arrival_time();
  return arrival_time + (progress_time_ > arrival_time ? kMergeTimeout : get_max_wait(arrival_time));
}

std::int64_t RtpReceiver::extend_sequence_number(const RtpPacket& packet) const {
  return next_sequence_number_ + static_cast<std::int16_t>(packet.sequence_number - next_sequence_number_);
}

}  // namespace braidcast
