// The output of QuicConnection.
#include <algorithm>
#include <utility>

#include "webtransport/quic_connection.h"
#include "webtransport/tunnel.h"

namespace braidcast {
namespace {

// Tells apart more packets than a session can get before its idle timeout.
constexpr std::size_t kPacketNumberSize = 3;
// A media packet with the longest short header, a DATAGRAM frame's type, a quarter stream ID and the tag.
static_assert((1 + 20 + 4) + 1 + 1 + kPacketSize + kGcmTagSize <= kMaxMessageSize, "it fits the IPv6 minimum MTU");
constexpr std::size_t kMaxCoalescedCount = 10;
// RFC 9000, Section 17.2, with the fixed bit.
constexpr std::uint8_t kInitialPacketType = 0xC0;
constexpr std::uint8_t kHandshakePacketType = 0xE0;
// A server needs acknowledgements only for key updates and its rare reliable frames.
constexpr std::uint64_t kRequestedAckThreshold = 200;
constexpr Duration kRequestedAckDelay = 1s;
// A short packet can elicit a padded one, which no grant covers and media waits for. A migration needs three.
constexpr Duration kPaddedPacketInterval = 250ms;
constexpr int kMaxPaddedBurstCount = 8;

std::uint8_t* write_bytes(std::uint8_t* output, ByteView bytes) {
  return std::copy_n(bytes.data(), bytes.size(), output);  // With GCC 12, std::ranges::copy moves single bytes.
}

// Both are as PacketEncryptor::encrypt_packets takes them.
ByteView write_short_header(HeaderBuffer& output, ByteView peer_id) {
  output[0] = kMinQuicShortHeaderByte;
  return {output.data(), write_bytes(&output[1], peer_id)};
}

ByteView write_long_header(HeaderBuffer& output, EncryptionLevel level, ByteView peer_id, ByteView local_id,
                           std::size_t frames_size) {
  const bool is_initial = level == EncryptionLevel::kInitial;
  output[0] = is_initial ? kInitialPacketType : kHandshakePacketType;
  std::uint8_t* end = write_bytes(&output[1], ByteArray<4>{0, 0, 0, kQuicVersion});
  for (const ByteView id : {peer_id, local_id}) {
    *end = id.size();
    end = write_bytes(end + 1, id);
  }
  if (is_initial) *end++ = 0;  // The size of the token.
  const std::size_t length = kPacketNumberSize + frames_size + kGcmTagSize;
  *end++ = 0x40 | length >> 8;
  *end++ = length;
  return {output.data(), end};
}

}  // namespace

std::size_t QuicConnection::get_packet_overhead(EncryptionLevel level, ByteView peer_id) const {
  const std::size_t size = 1 + peer_id.size() + kPacketNumberSize + kGcmTagSize;
  if (level == EncryptionLevel::kApplication) return size;
  // The version, the sizes of both IDs, the source ID, the size of the token, and the length.
  return size + 4 + 2 + local_ids_.get_oldest_id().size() + (level == EncryptionLevel::kInitial ? 1 : 0) + 2;
}

std::size_t QuicConnection::write_packet(EncryptionLevel level, ByteView peer_id, ByteView frames,
                                         std::uint8_t* output) {
  HeaderBuffer buffer;
  const ByteView header = level == EncryptionLevel::kApplication
                              ? write_short_header(buffer, peer_id)
                              : write_long_header(buffer, level, peer_id, local_ids_.get_oldest_id(), frames.size());
  find_space(level)->encryptor->encrypt_packets(header, std::array{PacketPayload{frames, kPacketNumberSize}}, 0,
                                                output);
  return header.size() + kPacketNumberSize + frames.size() + kGcmTagSize;
}

void QuicConnection::send_packets(TimePoint now, const Endpoint& destination, ByteView packets,
                                  std::size_t segment_size, bool has_datagrams) {
  if (destination == path_.get_address()) path_.add_sent_size(packets.size());
  observer_.send_packets(now, destination, packets, segment_size, has_datagrams);
}

bool QuicConnection::send_frames(TimePoint now) {
  if (!reserve_key_uses(now, 1)) return false;
  thread_local std::array<Bytes, kEncryptionLevels.size()> frames_by_level;
  const std::size_t max_size = std::min(kMinInitialDatagramSize, path_.get_send_budget());
  std::size_t size = 0;
  bool needs_padding = false;
  for (const EncryptionLevel level : kEncryptionLevels) {
    Bytes& frames = frames_by_level[static_cast<std::size_t>(level)];
    frames.clear();
    PacketSpace* const space = find_space(level);
    if (space == nullptr) continue;
    const bool is_ack_due = now >= space->received_packets.get_ack_deadline();
    if (!is_ack_due && !space->reliable_frames.has_unsent_frames()) continue;
    const std::size_t overhead = get_packet_overhead(level, peer_ids_.get_current_id());
    const std::size_t max_frames_size = max_size - std::min(max_size, size + overhead);
    space->received_packets.append_ack_frame(now, frames);
    // If the amplification limit blocks it, it counts as lost.
    if (frames.size() <= max_frames_size || size == 0) space->received_packets.record_sent_ack();
    if (frames.size() > max_frames_size) frames.clear();
    // RFC 9000, Section 14.1: an ack-eliciting Initial packet needs a padded datagram.
    const bool is_initial = level == EncryptionLevel::kInitial;
    if ((!is_initial || max_size == kMinInitialDatagramSize) &&
        space->reliable_frames.append_frames(now, space->encryptor->get_next_number(), max_frames_size, frames)) {
      needs_padding |= is_initial;
    }
    if (!frames.empty()) size += overhead + frames.size();
  }
  if (size == 0) return false;
  if (needs_padding) frames_by_level[0].resize(frames_by_level[0].size() + max_size - size, QuicFrameType::kPadding);
  std::uint8_t* const buffer = observer_.get_send_buffer();
  size = 0;
  for (const EncryptionLevel level : kEncryptionLevels) {
    const Bytes& frames = frames_by_level[static_cast<std::size_t>(level)];
    if (!frames.empty()) size += write_packet(level, peer_ids_.get_current_id(), frames, buffer + size);
  }
  send_packets(now, path_.get_address(), {buffer, size}, size, false);
  return true;
}

void QuicConnection::send_path_frames(TimePoint now, const Endpoint& destination, ByteView peer_id, Bytes frames,
                                      std::size_t max_size) {
  const std::size_t overhead = get_packet_overhead(EncryptionLevel::kApplication, peer_id);
  if (overhead + frames.size() > max_size || !reserve_key_uses(now, 1)) return;
  if (max_size >= kMinInitialDatagramSize) {
    if (padding_time_ >= now + kMaxPaddedBurstCount * kPaddedPacketInterval) return;
    padding_time_ = std::max(padding_time_, now) + kPaddedPacketInterval;
    frames.resize(kMinInitialDatagramSize - overhead, QuicFrameType::kPadding);
  }
  std::uint8_t* const buffer = observer_.get_send_buffer();
  const std::size_t size = write_packet(EncryptionLevel::kApplication, peer_id, frames, buffer);
  send_packets(now, destination, {buffer, size}, size, false);
}

void QuicConnection::send_datagrams(TimePoint now, std::span<const ByteView> frames) {
  if (handshake_ || frames.empty() || !reserve_key_uses(now, frames.size())) return;
  if (frames.size() > 1) request_ack_frequency();
  if (!std::exchange(has_sent_since_receipt_, true)) idle_start_time_ = now;  // RFC 9000, Section 10.1.

  HeaderBuffer header_buffer;
  const ByteView header = write_short_header(header_buffer, peer_ids_.get_current_id());
  const std::size_t max_packet_size = std::min<std::uint64_t>(peer_.max_udp_payload_size, kMaxMessageSize);
  // A batch is one UDP_SEGMENT message.
  std::array<PacketPayload, kMaxBatchPacketCount> payloads;
  std::size_t payload_count = 0;
  std::size_t batch_size = 0;
  std::size_t segment_size = 0;
  const auto flush_batch = [&] {
    if (batch_size == 0) return;
    std::uint8_t* const buffer = observer_.get_send_buffer();
    application_.encryptor->encrypt_packets(header, {payloads.data(), std::exchange(payload_count, 0)}, segment_size,
                                            buffer);
    send_packets(now, path_.get_address(), {buffer, std::exchange(batch_size, 0)}, segment_size, true);
  };

  for (std::size_t index = 0; index < frames.size(); ++index) {
    ByteView payload = frames[index];
    const std::size_t number_size =
        kPacketNumberSize + (limits_coalescing_ && (index + 1) % kMaxCoalescedCount != 0 ? 1 : 0);
    const std::size_t overhead = header.size() + number_size + kGcmTagSize;
    const std::size_t max_size = std::min(max_packet_size, path_.get_send_budget() - batch_size);
    if (payload.size() > peer_.max_datagram_frame_size || overhead + payload.size() > max_size) continue;
    if (index + 1 == frames.size()) {
      thread_local Bytes last_payload;
      last_payload.clear();
      application_.received_packets.append_ack_frame(now, last_payload);
      const std::size_t free_size = batch_size > 0 ? std::min(segment_size, kMaxSegmentedSize - batch_size) : max_size;
      if (overhead + last_payload.size() + payload.size() <= std::min(max_size, free_size)) {
        application_.received_packets.record_sent_ack();
        last_payload.insert(last_payload.end(), payload.begin(), payload.end());
        payload = last_payload;
      }
    }
    const std::size_t size = overhead + payload.size();
    if (size > segment_size || batch_size + size > kMaxSegmentedSize) flush_batch();
    if (batch_size == 0) segment_size = size;
    payloads[payload_count++] = {payload, number_size};
    batch_size += size;
    if (size < segment_size || payload_count == payloads.size()) flush_batch();
  }
  flush_batch();
}

// Called with the first burst, because the delay also postpones the repair of the session's setup.
void QuicConnection::request_ack_frequency() {
  const AckFrequencyFormat format = std::exchange(peer_.ack_frequency_format, AckFrequencyFormat::kUnsupported);
  if (format == AckFrequencyFormat::kUnsupported) return;
  peer_.max_ack_delay = std::max(peer_.max_ack_delay, kRequestedAckDelay);
  // In both formats, the last field says that a gap elicits no acknowledgement.
  application_.reliable_frames.add_frame(encode_quic_frame({QuicFrameType::kAckFrequency, 0, kRequestedAckThreshold,
                                                            static_cast<std::uint64_t>(peer_.max_ack_delay / 1us),
                                                            format == AckFrequencyFormat::kIgnoreOrder ? 1U : 0U}));
  needs_flush_ = true;
}

bool QuicConnection::reserve_key_uses(TimePoint now, std::size_t packet_count) {
  constexpr std::int64_t kLimit = PacketEncryptor::kConfidentialityLimit;
  // RFC 9001, Section 6.1: the peer must have acknowledged a packet with the current key.
  if (!handshake_ && application_.encryptor->get_key_use_count() >= kLimit / 2 &&
      application_.largest_acknowledged_number >= application_.encryptor->get_first_key_number() &&
      application_.decryptor->get_update_count() == application_.encryptor->get_update_count()) {
    application_.encryptor->update_key();
  }
  for (const EncryptionLevel level : kEncryptionLevels) {
    // One use remains for CONNECTION_CLOSE.
    const PacketSpace* const space = find_space(level);
    if (space != nullptr && space->encryptor->get_key_use_count() + static_cast<std::int64_t>(packet_count) >= kLimit)
      send_close(now, QuicError::kAeadLimitReached);
  }
  return !is_closed_;
}

void QuicConnection::close_connection(TimePoint now, Http3Error reason) {
  send_close(now, QuicError::kApplication, reason);
}

// RFC 9000, Section 10.2.3. It is sent once: a stateless reset answers the peer's later packets.
void QuicConnection::send_close(TimePoint now, QuicError error, Http3Error application_error) {
  if (std::exchange(is_closed_, true)) return;
  std::uint8_t* const buffer = observer_.get_send_buffer();
  std::size_t size = 0;
  for (const EncryptionLevel level : kEncryptionLevels) {
    if (find_space(level) == nullptr) continue;
    const Bytes frame =
        level == EncryptionLevel::kApplication && error == QuicError::kApplication
            ? encode_quic_frame({QuicFrameType::kApplicationClose, static_cast<std::uint64_t>(application_error), 0})
            : encode_quic_frame({QuicFrameType::kTransportClose, static_cast<std::uint64_t>(error), 0, 0});
    size += write_packet(level, peer_ids_.get_current_id(), frame, buffer + size);
  }
  if (size <= path_.get_send_budget()) send_packets(now, path_.get_address(), {buffer, size}, size, false);
}

}  // namespace braidcast
