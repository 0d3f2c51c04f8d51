// A server's QUIC version 1 connection with the DATAGRAM extension of RFC 9221. It performs no I/O and reads no clock.
// journal/quic-data-path.md says why it is not a library's.
#pragma once

#include "webtransport/connection_ids.h"
#include "webtransport/peer_path.h"
#include "webtransport/quic_streams.h"
#include "webtransport/tls_handshake.h"

namespace braidcast {

class QuicConnection {
 public:
  // The client's first packet, `initial`, must then also be passed to receive_packet. `reset_secret` must outlive it.
  QuicConnection(TimePoint now, const TlsContext& tls, const Secret& reset_secret, const Endpoint& peer,
                 const InitialPacket& initial, QuicObserver& observer);
  QuicConnection(const QuicConnection&) = delete;
  QuicConnection& operator=(const QuicConnection&) = delete;

  // `datagram` is a UDP payload. Most replies are sent by the next call of process_timeouts or send_datagrams.
  void receive_packet(TimePoint now, const Endpoint& source, ByteView datagram);
  // Prefetches what receive_packet needs for a short packet, or what send_datagrams needs.
  void prefetch_receive_state() const;
  void prefetch_send_state() const;
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  // Returns std::nullopt if the peer allows no further stream.
  std::optional<std::int64_t> open_unidirectional_stream() { return streams_.open_unidirectional_stream(); }
  // Only the observer may call it, while a packet is being received.
  void write_stream(const StreamData& data);
  // Elicits a packet whose acknowledgement shows the peer that its earlier ones were lost, before its probe timeout,
  // which includes kMaxAckDelay. Does nothing while a reliable frame is in flight.
  void probe_peer();
  // Sends each of the DATAGRAM `frames` in its own packet, at once. What cannot be sent is lost, as on a network.
  void send_datagrams(TimePoint now, std::span<const ByteView> frames);
  // Firefox keeps only 10 datagrams of one read, and UDP_GRO makes a whole burst one read on a fast link. From now on
  // every tenth packet is a byte shorter, which ends the coalescing, at the price of a message per ten packets.
  void limit_coalescing() { limits_coalescing_ = true; }

  void close_connection(TimePoint now, Http3Error reason);
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  // The state that is freed when the handshake is complete.
  struct Handshake : TlsHandshake {
    using TlsHandshake::TlsHandshake;

    std::vector<Bytes> early_packets;  // 1-RTT packets that have overtaken the client's Finished.
  };

  // An authentic packet, and what its frames have asked for.
  struct ReceivedPacket {
    TimePoint time;
    EncryptionLevel level;
    PacketSpace& space;
    QuicConnectionId destination_id;
    bool is_probing = true;  // RFC 9000, Section 9.1.
    bool has_ack = false;
    Duration ack_delay = Duration::max();  // Unless it elicits an acknowledgement.
    absl::InlinedVector<ByteView, 4> datagrams;
    absl::InlinedVector<ByteView, 4> challenges;
  };

  // quic_connection.cpp
  void prefetch_common_state() const;
  [[nodiscard]] PacketSpace* find_space(EncryptionLevel level);
  [[nodiscard]] Duration get_probe_timeout() const { return rtt_.get_probe_timeout() + peer_.max_ack_delay; }
  [[nodiscard]] TimePoint get_idle_deadline() const;
  void receive_protected_packet(TimePoint now, const Endpoint& source, EncryptionLevel level, ByteView bytes,
                                std::size_t number_offset);
  QuicError receive_frames(ReceivedPacket& packet, ByteView frames);
  QuicError receive_frame(ReceivedPacket& packet, const QuicFrame& frame);
  QuicError receive_ack(ReceivedPacket& packet, const AckFrame& frame);
  QuicError receive_crypto_data(const ReceivedPacket& packet, const CryptoFrame& frame);
  QuicError receive_stream_data(const StreamFrame& frame);
  void change_path(const ReceivedPacket& packet, const Endpoint& source);
  void send_due_challenge(TimePoint now);
  void answer_challenges(const ReceivedPacket& packet, const Endpoint& source, std::size_t packet_size);
  void finish_handshake(TimePoint now);

  // quic_connection_output.cpp
  [[nodiscard]] std::size_t get_packet_overhead(EncryptionLevel level, ByteView peer_id) const;
  // Returns the size of the protected packet.
  std::size_t write_packet(EncryptionLevel level, ByteView peer_id, ByteView frames, std::uint8_t* output);
  void send_packets(TimePoint now, const Endpoint& destination, ByteView packets, std::size_t segment_size,
                    bool has_datagrams);
  // Sends one UDP payload of the ACK frames that are due and the unsent reliable frames. Returns whether there was any.
  bool send_frames(TimePoint now);
  // Pads `frames` to the minimum MTU, if `max_size` allows that. Padded packets above a rate limit are lost.
  void send_path_frames(TimePoint now, const Endpoint& destination, ByteView peer_id, Bytes frames,
                        std::size_t max_size);
  void request_ack_frequency();
  // Updates the key when that is due. Returns whether the connection is open and may send `packet_count` packets.
  bool reserve_key_uses(TimePoint now, std::size_t packet_count);
  void send_close(TimePoint now, QuicError error, Http3Error application_error = {});

  QuicObserver& observer_;
  std::unique_ptr<Handshake> handshake_;
  TimePoint idle_start_time_;
  TimePoint previous_key_deadline_ = kNever;
  TimePoint next_key_time_ = kDistantPast;  // From then on, the peer may update its key again.
  QuicConnectionId current_local_id_{};     // To which the peer sends on the current path.
  bool is_closed_ = false;
  bool needs_flush_ = false;
  bool is_stream_blocked_ = false;
  bool limits_coalescing_ = false;
  bool has_sent_since_receipt_ = false;
  std::uint8_t probe_count_ = 0;
  PeerPath path_;
  QuicRttEstimator rtt_;
  PeerParameters peer_;
  PacketSpace application_;
  PeerConnectionIds peer_ids_;
  LocalConnectionIds local_ids_;
  QuicStreams streams_{application_.reliable_frames};
  TimePoint padding_time_ = kDistantPast;  // When the padded packets so far would have left at their mean rate.
};

}  // namespace braidcast
