// The input and the timers of QuicConnection.
#include "webtransport/quic_connection.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"

namespace braidcast {
namespace {

constexpr std::size_t kShortHeaderNumberOffset = 1 + sizeof(QuicConnectionId);
constexpr std::size_t kMaxEarlyPacketCount = 4;
constexpr std::size_t kMaxAnsweredChallengeCount = 4;  // Of one packet.
// A peer that acknowledges nothing could otherwise make the server queue a frame for each of its own.
constexpr std::size_t kMaxReliableFrameCount = 64;
// The event loop may run a timer this late, and kMaxAckDelay includes that.
constexpr Duration kTimerGranularity = 5ms;
// Waits only for a reply that the ACK frame can join, and not for the next burst.
constexpr Duration kShortAckDelay = 20ms;
// A quarter of a client's smallest congestion window. More is acknowledged within kShortAckDelay.
constexpr std::size_t kMaxUnacknowledgedSize = 600;
// After that many calls of probe_peer, the peer's own probe timeout has expired.
constexpr std::uint8_t kMaxProbeCount = 3;
// An update derives two keys. RFC 9001, Section 6.5 asks for three probe timeouts between updates, but a client
// controls that duration. It repeats a packet that came too early.
constexpr Duration kMinKeyUpdateInterval = 100ms;

// A client waits for the acknowledgement of neither its datagrams nor the frames that it adds to its own ACK frames.
Duration select_ack_delay(EncryptionLevel level, const QuicFrame& frame) {
  if (level != EncryptionLevel::kApplication || is_any_frame_of<StreamFrame>(frame)) return {};
  return is_any_frame_of<DatagramFrame, PingFrame, StreamControlFrame>(frame) ? kMaxAckDelay - kTimerGranularity
                                                                              : kShortAckDelay;
}

}  // namespace

QuicConnection::QuicConnection(TimePoint now, const TlsContext& tls, const Secret& reset_secret, const Endpoint& peer,
                               const InitialPacket& initial, QuicObserver& observer)
    : observer_(observer),
      idle_start_time_(now),
      path_(peer),
      peer_ids_(initial.source_id),
      local_ids_(initial.destination_id[0], reset_secret, observer) {
  handshake_ = std::make_unique<Handshake>(
      tls, initial, encode_server_parameters(initial, local_ids_.get_oldest_id(), reset_secret), application_);
  if (!initial.original_destination_id.empty()) path_.remove_amplification_limit();
}

PacketSpace* QuicConnection::find_space(EncryptionLevel level) {
  if (handshake_) return handshake_->find_space(level);
  return level == EncryptionLevel::kApplication ? &application_ : nullptr;
}

void QuicConnection::prefetch_common_state() const {
  prefetch_memory(this, reinterpret_cast<const char*>(&application_.decryptor) - reinterpret_cast<const char*>(this));
}

void QuicConnection::prefetch_receive_state() const {
  prefetch_common_state();
  PacketDecryptor::prefetch_keys(application_.decryptor);
  prefetch_memory(&application_.encryptor, 1);
}

void QuicConnection::prefetch_send_state() const {
  prefetch_common_state();
  prefetch_memory(&application_.encryptor, sizeof application_.encryptor);
  prefetch_memory(&peer_ids_, 1);
}

void QuicConnection::receive_packet(TimePoint now, const Endpoint& source, ByteView datagram) {
  if (source == path_.get_address()) {
    path_.add_received_size(datagram.size());
  } else if (handshake_) {
    return;  // RFC 9000, Section 9.
  }
  const bool may_have_initial_packet = datagram.size() >= kMinInitialDatagramSize;
  while (!is_closed_ && !datagram.empty() && has_long_header(datagram)) {
    const std::optional<LongHeader> header = parse_long_header(datagram);
    const ByteView packet = datagram.first(header ? header->packet_size : datagram.size());
    if (header && header->level && (header->level != EncryptionLevel::kInitial || may_have_initial_packet))
      receive_protected_packet(now, source, *header->level, packet, header->number_offset);
    datagram = datagram.subspan(packet.size());
    if (!is_closed_ && handshake_ && handshake_->is_complete()) finish_handshake(now);
  }
  if (!handshake_) {
    if (is_quic_packet(datagram))
      receive_protected_packet(now, source, EncryptionLevel::kApplication, datagram, kShortHeaderNumberOffset);
    needs_flush_ |= application_.reliable_frames.has_unsent_frames();
    return;
  }
  needs_flush_ = true;
  if (is_quic_packet(datagram) && datagram.size() <= kMaxReceivedDatagramSize &&
      handshake_->early_packets.size() < kMaxEarlyPacketCount) {
    handshake_->early_packets.emplace_back(datagram.begin(), datagram.end());
  }
  // A first packet that is not authentic must leave no state.
  if (const PacketSpace* space = find_space(EncryptionLevel::kInitial))
    is_closed_ |= space->received_packets.get_largest_number() < 0;
}

void QuicConnection::receive_protected_packet(TimePoint now, const Endpoint& source, EncryptionLevel level,
                                              ByteView bytes, std::size_t number_offset) {
  PacketSpace* const space = find_space(level);
  ByteArray<kMaxReceivedDatagramSize> buffer;
  if (is_closed_ || space == nullptr || (handshake_ && !space->decryptor) || bytes.size() > buffer.size()) return;
  PacketDecryptor& decryptor = *space->decryptor;
  const std::int64_t largest_number = space->received_packets.get_largest_number();
  const std::uint64_t update_count = decryptor.get_update_count();
  const auto decrypted =
      decryptor.decrypt_packet(bytes, number_offset, largest_number, buffer.data(), now >= next_key_time_);
  if (decryptor.exceeds_integrity_limit()) return send_close(now, QuicError::kAeadLimitReached);
  if (!decrypted || !space->received_packets.add_number(now, decrypted->number)) return;
  if (decryptor.get_update_count() != update_count) {  // RFC 9001, Sections 6.2 and 6.5.
    if (space->encryptor->get_update_count() == update_count) space->encryptor->update_key();
    previous_key_deadline_ = now + 3 * get_probe_timeout();
    next_key_time_ = now + kMinKeyUpdateInterval;
  }
  if (level == EncryptionLevel::kHandshake) {  // RFC 9000, Section 8.1, and RFC 9001, Section 4.9.1.
    path_.remove_amplification_limit();
    handshake_->discard_initial_keys();
  }
  idle_start_time_ = now;
  has_sent_since_receipt_ = false;

  if (decrypted->has_reserved_bits || decrypted->frames.empty()) return send_close(now, QuicError::kProtocolViolation);
  ReceivedPacket packet{now, level, *space, parse_destination_id(bytes).value_or(QuicConnectionId{})};
  if (const QuicError error = receive_frames(packet, decrypted->frames); error != QuicError::kNone)
    return send_close(now, error);
  if (is_closed_) return;
  if (packet.ack_delay != Duration::max()) {
    const bool is_urgent = decryptor.get_update_count() != update_count ||
                           space->received_packets.get_unacknowledged_size() + bytes.size() > kMaxUnacknowledgedSize;
    space->received_packets.request_ack(
        now + (is_urgent ? std::min(packet.ack_delay, kShortAckDelay) : packet.ack_delay), bytes.size());
  }
  if (!packet.is_probing && decrypted->number > largest_number) {  // RFC 9000, Section 9.3.
    if (source != path_.get_address()) {
      change_path(packet, source);
      path_.add_received_size(bytes.size());
      send_due_challenge(now);  // Before a reply to the packet's datagrams can use up the amplification limit.
    }
    current_local_id_ = packet.destination_id;
  }
  if (!packet.challenges.empty()) answer_challenges(packet, source, bytes.size());
  for (const ByteView payload : packet.datagrams) observer_.handle_datagram(payload);
}

QuicError QuicConnection::receive_frames(ReceivedPacket& packet, ByteView frames) {
  while (!frames.empty() && !is_closed_) {
    const std::optional<QuicFrame> frame = take_quic_frame(frames);
    if (!frame) return QuicError::kFrameEncoding;
    packet.is_probing &= is_any_frame_of<PaddingFrame, NewConnectionIdFrame, PathFrame>(*frame);
    if (!is_any_frame_of<PaddingFrame, AckFrame>(*frame))
      packet.ack_delay = std::min(packet.ack_delay, select_ack_delay(packet.level, *frame));
    if (const QuicError error = receive_frame(packet, *frame); error != QuicError::kNone) return error;
    if (is_stream_blocked_) return QuicError::kInternal;
    if (application_.reliable_frames.get_frame_count() > kMaxReliableFrameCount) return QuicError::kConnectionIdLimit;
  }
  return QuicError::kNone;
}

QuicError QuicConnection::receive_frame(ReceivedPacket& packet, const QuicFrame& frame) {
  if (const auto* ack = std::get_if<AckFrame>(&frame)) return receive_ack(packet, *ack);
  if (const auto* crypto = std::get_if<CryptoFrame>(&frame)) return receive_crypto_data(packet, *crypto);
  if (is_any_frame_of<PaddingFrame, PingFrame>(frame)) return QuicError::kNone;
  const auto* close = std::get_if<CloseFrame>(&frame);
  // RFC 9000, Section 12.4.
  const bool is_allowed = packet.level == EncryptionLevel::kApplication || (close && !close->is_from_application);
  if (!is_allowed || is_any_frame_of<ServerOnlyFrame>(frame)) return QuicError::kProtocolViolation;
  is_closed_ = close != nullptr;
  if (const auto* datagram = std::get_if<DatagramFrame>(&frame)) packet.datagrams.push_back(datagram->payload);
  if (const auto* stream = std::get_if<StreamFrame>(&frame)) return receive_stream_data(*stream);
  if (const auto* control = std::get_if<StreamControlFrame>(&frame)) return streams_.receive_control_frame(*control);
  if (const auto* id = std::get_if<NewConnectionIdFrame>(&frame))
    return peer_ids_.add_id(*id, application_.reliable_frames);
  if (const auto* id = std::get_if<RetireConnectionIdFrame>(&frame))
    return local_ids_.retire_id(*id, packet.destination_id, application_.reliable_frames);
  if (const auto* path = std::get_if<PathFrame>(&frame)) {
    if (!path->is_response && packet.challenges.size() < kMaxAnsweredChallengeCount)
      packet.challenges.push_back(path->data);
    if (path->is_response && path_.receive_response(packet.time, path->data))
      observer_.handle_migration(path_.get_address());
  }
  return QuicError::kNone;
}

QuicError QuicConnection::receive_ack(ReceivedPacket& packet, const AckFrame& frame) {
  PacketSpace& space = packet.space;
  if (frame.largest_number >= space.encryptor->get_next_number()) return QuicError::kProtocolViolation;
  // Each frame costs a pass over the reliable frames, and clients send one in a packet.
  if (std::exchange(packet.has_ack, true)) return QuicError::kNone;
  space.largest_acknowledged_number = std::max(space.largest_acknowledged_number, frame.largest_number);
  if (const std::optional<Duration> rtt = space.reliable_frames.receive_ack(packet.time, frame)) {
    const std::uint64_t max_encoded_delay = peer_.max_ack_delay / 1us >> peer_.ack_delay_exponent;
    rtt_.add_sample(*rtt, Duration(std::min(frame.encoded_delay, max_encoded_delay) << peer_.ack_delay_exponent));
  }
  return QuicError::kNone;
}

QuicError QuicConnection::receive_crypto_data(const ReceivedPacket& packet, const CryptoFrame& frame) {
  // A client has no message after its Finished: RFC 9001, Sections 4.4 and 6.
  if (packet.level == EncryptionLevel::kApplication) return QuicError::kUnexpectedTlsMessage;
  const bool had_application_keys = application_.encryptor.has_value();
  if (had_application_keys && packet.level == EncryptionLevel::kInitial) {
    // RFC 9002, Section 6.2.3: a repeated ClientHello shows that the answer was lost.
    for (const EncryptionLevel level : kEncryptionLevels) find_space(level)->reliable_frames.repeat_frames();
  }
  const QuicError error = handshake_->receive_data(packet.level, frame);
  if (error == QuicError::kNone && !had_application_keys && application_.encryptor) {
    peer_ = *handshake_->get_peer_parameters();
    streams_.set_limits(peer_.stream_limits);
    observer_.handle_application_keys();
  }
  return error;
}

QuicError QuicConnection::receive_stream_data(const StreamFrame& frame) {
  std::optional<StreamData> delivery;
  const QuicError error = streams_.receive_data(frame, delivery);
  if (delivery) observer_.handle_stream_data(delivery->stream_id, delivery->bytes, delivery->is_last);
  return error;
}

void QuicConnection::write_stream(const StreamData& data) { is_stream_blocked_ |= !streams_.write_data(data); }

void QuicConnection::probe_peer() {
  if (handshake_ || application_.reliable_frames.get_frame_count() > 0 || probe_count_ == kMaxProbeCount) return;
  ++probe_count_;
  // The answer to a PING elicits no acknowledgement, and ngtcp2 detects no loss from such a packet.
  application_.reliable_frames.add_frame(encode_quic_frame({QuicFrameType::kPathChallenge}, generate_path_challenge()));
  needs_flush_ = true;
}

void QuicConnection::change_path(const ReceivedPacket& packet, const Endpoint& source) {
  // RFC 9000, Section 9.3.3: if an attacker has forwarded the packet, the peer's answer returns to the old path.
  if (path_.get_address() == path_.get_validated_address()) {
    send_path_frames(packet.time, path_.get_address(), peer_ids_.get_current_id(),
                     encode_quic_frame({QuicFrameType::kPathChallenge}, generate_path_challenge()), SIZE_MAX);
  }
  // RFC 9000, Section 9.5: a peer that hides its migration from observers also changes its destination ID.
  if (packet.destination_id != current_local_id_) peer_ids_.switch_to_spare_id(application_.reliable_frames);
  path_.change_address(packet.time, source, rtt_.get_probe_timeout());
}

void QuicConnection::send_due_challenge(TimePoint now) {
  if (const std::optional<PathChallenge> challenge = path_.process_timeout(now)) {
    send_path_frames(now, path_.get_address(), peer_ids_.get_current_id(),
                     encode_quic_frame({QuicFrameType::kPathChallenge}, *challenge), path_.get_send_budget());
  }
}

void QuicConnection::answer_challenges(const ReceivedPacket& packet, const Endpoint& source, std::size_t packet_size) {
  Bytes frames;
  for (const ByteView data : packet.challenges)
    std::ranges::copy(encode_quic_frame({QuicFrameType::kPathResponse}, data), std::back_inserter(frames));
  const bool is_current_path = source == path_.get_address();
  const bool keeps_id = is_current_path || packet.destination_id == current_local_id_;
  send_path_frames(packet.time, source, keeps_id ? peer_ids_.get_current_id() : peer_ids_.get_spare_id(),
                   std::move(frames),
                   is_current_path ? path_.get_send_budget() : PeerPath::kAmplificationFactor * packet_size);
}

void QuicConnection::finish_handshake(TimePoint now) {
  const std::vector<Bytes> early_packets = std::move(handshake_->early_packets);
  handshake_.reset();
  application_.decryptor.value().enable_key_updates();
  application_.reliable_frames.add_frame({QuicFrameType::kHandshakeDone});
  local_ids_.issue_spare_id(application_.reliable_frames);
  for (const Bytes& packet : early_packets)
    receive_protected_packet(now, path_.get_address(), EncryptionLevel::kApplication, packet, kShortHeaderNumberOffset);
}

void QuicConnection::process_timeouts(TimePoint now) {
  is_closed_ |= now >= get_idle_deadline();
  if (is_closed_ || now < get_next_timeout()) return;
  if (now >= previous_key_deadline_) {
    application_.decryptor->discard_previous_key();
    previous_key_deadline_ = kNever;
  }
  send_due_challenge(now);
  for (const EncryptionLevel level : kEncryptionLevels) {
    if (PacketSpace* space = find_space(level))
      space->reliable_frames.process_timeout(now, handshake_ ? rtt_.get_probe_timeout() : get_probe_timeout());
  }
  needs_flush_ = false;
  while (send_frames(now)) {
  }
}

// RFC 9000, Section 10.1.
TimePoint QuicConnection::get_idle_deadline() const {
  return idle_start_time_ + std::max(peer_.idle_timeout, 3 * get_probe_timeout());
}

TimePoint QuicConnection::get_next_timeout() const {
  if (is_closed_ || needs_flush_) return kDistantPast;
  TimePoint timeout = std::min({get_idle_deadline(), previous_key_deadline_, path_.get_next_timeout(),
                                application_.received_packets.get_ack_deadline()});
  if (!handshake_) return std::min(timeout, application_.reliable_frames.get_next_timeout(get_probe_timeout()));
  for (const EncryptionLevel level : kEncryptionLevels) {
    if (const PacketSpace* space = handshake_->find_space(level))
      timeout = std::min(timeout, space->reliable_frames.get_next_timeout(rtt_.get_probe_timeout()));
  }
  return timeout;
}

}  // namespace braidcast
