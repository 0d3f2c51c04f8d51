#include "webtransport/quic_client_connection.h"

#include <algorithm>
#include <utility>

#include "protocol/wire.h"
#include "webtransport/gnutls_support.h"
#include "webtransport/http3_framing.h"
#include "webtransport/ngtcp2_support.h"
#include "webtransport/quic_client_internals.h"
#include "webtransport/quic_packets.h"

namespace braidcast {
namespace {

constexpr std::uint64_t kMaxStreamDataSize = 16'384;
constexpr std::uint64_t kMaxStreamCount = 8;
constexpr int kGenericPacketsPerFlush = 4;
// Chromium makes every twentieth consecutive ACK-only packet elicit an acknowledgement, so that its ranges shrink.
constexpr int kChromiumAcksPerPing = 20;
constexpr std::size_t kFirefoxConnectionIdSize = 3;
constexpr std::uint64_t kAckFrequencyFrameType = 0xaf;
// min_ack_delay (0xff02de1a) of 1,000 us, which offers ACK_FREQUENCY.
constexpr ByteArray<11> kMinAckDelayParameter{0xc0, 0, 0, 0, 0xff, 0x02, 0xde, 0x1a, 2, 0x43, 0xe8};
// For a browser's post-quantum key share and encrypted_client_hello, with which its ClientHello takes two packets.
constexpr std::size_t kBrowserHelloPaddingSize = 1400;

ClientHelloOptions make_hello_options(ClientProfile profile) {
  return {
      .padding_size = profile == ClientProfile::kGeneric ? 0 : kBrowserHelloPaddingSize,
      .extra_transport_parameters = profile == ClientProfile::kFirefox ? ByteView(kMinAckDelayParameter) : ByteView()};
}

ngtcp2_settings make_settings(TimePoint now) {
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.initial_ts = to_timestamp(now);
  settings.initial_rtt = 100 * NGTCP2_MILLISECONDS;  // As in both browsers.
  settings.max_tx_udp_payload_size = kMaxMessageSize;
  settings.no_tx_udp_payload_size_shaping = settings.no_pmtud = 1;
  return settings;
}

ngtcp2_transport_params make_parameters() {
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_streams_uni = kMaxStreamCount;
  parameters.initial_max_data = parameters.initial_max_stream_data_uni = parameters.initial_max_stream_data_bidi_local =
      kMaxStreamDataSize;
  parameters.max_datagram_frame_size = UINT16_MAX;
  parameters.max_idle_timeout = 30 * NGTCP2_SECONDS;
  return parameters;
}

ngtcp2_cid generate_client_id(std::size_t size) { return to_ngtcp2_id(ByteView(generate_secret()).first(size)); }

std::optional<AckFrequencyRequest> take_ack_frequency_frame(ByteView& input) {
  if (take_quic_integer(input) != kAckFrequencyFrameType) return std::nullopt;
  const auto sequence_number = take_quic_integer(input);
  const auto tolerance = take_quic_integer(input);
  const auto delay_us = take_quic_integer(input);
  if (!sequence_number || !tolerance || !delay_us || *tolerance == 0 || *delay_us > UINT32_MAX || input.empty() ||
      input[0] > 1) {
    return std::nullopt;
  }
  const bool ignores_order = std::exchange(input, input.subspan(1))[0] == 1;
  return AckFrequencyRequest{*sequence_number, *tolerance, Duration(*delay_us), ignores_order};
}

}  // namespace

class QuicClientConnection::Implementation {
 public:
  Implementation(TimePoint now, const TlsContext& tls, ClientProfile profile, QuicClientObserver& observer)
      : observer_(observer),
        profile_(profile),
        policy_(profile),
        tls_(tls),
        session_(tls.make_session(make_hello_options(profile))) {
    const ngtcp2_callbacks callbacks = make_callbacks();
    const ngtcp2_settings settings = make_settings(now);
    const ngtcp2_transport_params parameters = make_parameters();
    const ngtcp2_cid id = generate_client_id(profile == ClientProfile::kFirefox ? kFirefoxConnectionIdSize : 0);
    const ngtcp2_cid peer_id = generate_client_id(sizeof(QuicConnectionId));
    if (ngtcp2_conn_client_new(&connection_, &peer_id, &id, path_.get_path(), NGTCP2_PROTO_VER_V1, &callbacks,
                               &settings, &parameters, nullptr, this) != 0) {
      throw std::bad_alloc();
    }
    install_fixed_window(connection_);
    gnutls_session_set_ptr(session_.get(), &reference_);
    ngtcp2_conn_set_tls_native_handle(connection_, session_.get());
  }
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() { ngtcp2_conn_del(connection_); }

 private:
  friend class QuicClientConnection;

  struct Stream {
    std::int64_t id = 0;
    Bytes bytes;  // ngtcp2 retransmits from these.
    std::size_t sent_size = 0;
  };

  static Implementation& get_self(void* user_data) { return *static_cast<Implementation*>(user_data); }
  static ngtcp2_callbacks make_callbacks();

  [[nodiscard]] bool imitates_browser() const { return profile_ != ClientProfile::kGeneric; }

  [[nodiscard]] Duration get_min_rtt() const {
    ngtcp2_conn_info statistics;
    ngtcp2_conn_get_conn_info(connection_, &statistics);
    return Duration(statistics.min_rtt / NGTCP2_MICROSECONDS);
  }

  // ngtcp2 rejects ACK_FREQUENCY frames, so each is replaced by a PING frame and padding.
  void extract_ack_frequency_frames(std::span<std::uint8_t> frames) {
    while (!frames.empty()) {
      ngtcp2_ssize size = measure_frame(frames.data(), frames.size());
      if (size < 0) {
        ByteView input = frames;
        const std::optional<AckFrequencyRequest> request = take_ack_frequency_frame(input);
        if (!request) return;
        policy_.apply_request(*request);
        size = std::ssize(frames) - std::ssize(input);
        std::ranges::fill(frames.first(size), 0);
        frames[0] = 1;
      }
      frames = frames.subspan(size);
    }
  }

  void prepare_acknowledgement(bool is_alone) {
    ack_only_count_ = is_alone ? ack_only_count_ + 1 : 0;
    if (profile_ == ClientProfile::kChromium)
      set_ping_required(connection_, static_cast<int>(is_alone && ack_only_count_ % kChromiumAcksPerPing == 0));
    schedule_acknowledgement(connection_);
    policy_.record_acknowledgement();
  }

  // Sends stream data, acknowledgements and the handshake.
  void send_frames(TimePoint now) {
    needs_flush_ = false;
    if (policy_.get_deadline() <= now) prepare_acknowledgement(true);
    ByteArray<NGTCP2_MAX_UDP_PAYLOAD_SIZE> packet;
    while (!is_closed_) {
      const auto stream = std::ranges::find_if(streams_, [](auto& each) { return each.sent_size < each.bytes.size(); });
      const ByteView unsent =
          stream != streams_.end() ? ByteView(stream->bytes).subspan(stream->sent_size) : ByteView{};
      ngtcp2_ssize accepted_size = -1;
      const ngtcp2_ssize size =
          ngtcp2_conn_write_stream(connection_, nullptr, nullptr, packet.data(), packet.size(), &accepted_size, 0,
                                   unsent.empty() ? -1 : stream->id, unsent.data(), unsent.size(), to_timestamp(now));
      if (size < 0) return close_connection(now, static_cast<int>(size));
      if (size == 0) return;
      if (accepted_size > 0) stream->sent_size += accepted_size;
      observer_.send_packet(ByteView(packet).first(size));
    }
  }

  void close_connection(TimePoint now, int status) {
    is_closed_ = true;
    if (status == NGTCP2_ERR_DRAINING || status == NGTCP2_ERR_IDLE_CLOSE) return;
    ngtcp2_ccerr error{};
    ngtcp2_ccerr_set_liberr(&error, status, nullptr, 0);
    ByteArray<NGTCP2_MAX_UDP_PAYLOAD_SIZE> packet;
    const ngtcp2_ssize size = ngtcp2_conn_write_connection_close(connection_, nullptr, nullptr, packet.data(),
                                                                 packet.size(), &error, to_timestamp(now));
    if (size > 0) observer_.send_packet(ByteView(packet).first(size));
  }

  // The connection inside ngtcp2_conn_read_pkt. ngtcp2 passes no user data to the decryption callback.
  static inline thread_local Implementation* receiver = nullptr;

  QuicClientObserver& observer_;
  ClientProfile profile_;
  ClientAckPolicy policy_;
  TlsContext tls_;
  std::shared_ptr<gnutls_session_int> session_;
  QuicPath path_;
  ngtcp2_conn* connection_ = nullptr;
  ngtcp2_crypto_conn_ref reference_{
      [](ngtcp2_crypto_conn_ref* reference) { return get_self(reference->user_data).connection_; }, this};
  std::vector<Stream> streams_;
  // Both of the packet that is being received. The datagrams point into ngtcp2's buffer of decrypted frames, and are
  // delivered after ngtcp2 returns, because their handler sends.
  std::optional<std::int64_t> received_number_;
  std::vector<ByteView> received_datagrams_;
  std::uint64_t received_count_ = 0;
  std::uint64_t ack_only_count_ = 0;
  bool needs_flush_ = true;
  bool is_closed_ = false;
};

ngtcp2_callbacks QuicClientConnection::Implementation::make_callbacks() {
  ngtcp2_callbacks callbacks = make_crypto_callbacks();
  callbacks.get_new_connection_id = [](ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* token, std::size_t size, void*) {
    *id = generate_client_id(size);
    std::copy_n(generate_secret().begin(), NGTCP2_STATELESS_RESET_TOKENLEN, token);
    return 0;
  };
  callbacks.decrypt = [](std::uint8_t* frames, const ngtcp2_crypto_aead* aead, const ngtcp2_crypto_aead_ctx* key,
                         const std::uint8_t* text, std::size_t text_size, const std::uint8_t* nonce,
                         std::size_t nonce_size, const std::uint8_t* header, std::size_t header_size) {
    const int status =
        ngtcp2_crypto_decrypt_cb(frames, aead, key, text, text_size, nonce, nonce_size, header, header_size);
    if (status != 0 || !receiver->imitates_browser() || has_long_header({header, header_size})) return status;
    receiver->received_number_ = decode_short_header_number(receiver->connection_, header, header_size);
    if (receiver->profile_ == ClientProfile::kFirefox)
      receiver->extract_ack_frequency_frames({frames, text_size - aead->max_overhead});
    return 0;
  };
  callbacks.recv_stream_data = [](ngtcp2_conn*, std::uint32_t, std::int64_t stream_id, std::uint64_t,
                                  const std::uint8_t* data, std::size_t size, void* self, void*) {
    get_self(self).observer_.handle_stream_data(stream_id, {data, size});
    return 0;
  };
  callbacks.recv_datagram = [](ngtcp2_conn*, std::uint32_t, const std::uint8_t* data, std::size_t size, void* self) {
    get_self(self).received_datagrams_.emplace_back(data, size);
    return 0;
  };
  return callbacks;
}

QuicClientConnection::QuicClientConnection(TimePoint now, const TlsContext& tls, ClientProfile profile,
                                           QuicClientObserver& observer)
    : implementation_(std::make_unique<Implementation>(now, tls, profile, observer)) {}

QuicClientConnection::~QuicClientConnection() = default;

void QuicClientConnection::receive_packet(TimePoint now, ByteView packet, TimePoint arrival_time) {
  Implementation& self = *implementation_;
  // A load generator polls less often than a browser's timer fires, so the policy follows the arrival times.
  const TimePoint policy_time = std::min(now, arrival_time);
  if (self.policy_.get_deadline() <= policy_time) self.send_frames(now);
  if (self.is_closed_) return;
  // With the end of the handshake, ngtcp2 also decrypts the packets that it has buffered, each over the one before.
  const bool was_established = ngtcp2_conn_get_handshake_completed(self.connection_) != 0;
  Implementation::receiver = &self;
  self.received_number_.reset();
  self.received_datagrams_.clear();
  const int status = ngtcp2_conn_read_pkt(self.connection_, self.path_.get_path(), nullptr, packet.data(),
                                          packet.size(), to_timestamp(now));
  if (status != 0) return self.close_connection(now, status);
  if (self.received_number_) {
    self.policy_.record_packet(policy_time, *self.received_number_, cancel_acknowledgement(self.connection_) != 0,
                               self.get_min_rtt());
  }
  if (!self.received_number_ || has_unsent_frames(self.connection_) != 0) self.needs_flush_ = true;
  if (was_established) {
    for (const ByteView payload : self.received_datagrams_) self.observer_.handle_datagram(payload, arrival_time);
  }
  if (self.policy_.get_deadline() <= policy_time) self.send_frames(now);
  if (!self.imitates_browser() && ++self.received_count_ % kGenericPacketsPerFlush == 0) process_timeouts(now);
}

void QuicClientConnection::process_timeouts(TimePoint now) {
  Implementation& self = *implementation_;
  if (self.is_closed_) return;
  const int status = ngtcp2_conn_handle_expiry(self.connection_, to_timestamp(now));
  status == 0 ? self.send_frames(now) : self.close_connection(now, status);
}

TimePoint QuicClientConnection::get_next_timeout() const {
  const Implementation& self = *implementation_;
  if (self.is_closed_ || self.needs_flush_) return kDistantPast;
  const TimePoint expiry_time(Duration(ngtcp2_conn_get_expiry(self.connection_) / NGTCP2_MICROSECONDS + 1));
  return std::min(expiry_time, self.policy_.get_deadline());
}

void QuicClientConnection::write_new_stream(bool is_bidirectional, Bytes bytes) {
  std::int64_t stream_id = 0;
  const auto open = is_bidirectional ? ngtcp2_conn_open_bidi_stream : ngtcp2_conn_open_uni_stream;
  if (open(implementation_->connection_, &stream_id, nullptr) != 0) return;
  implementation_->streams_.push_back({stream_id, std::move(bytes)});
  implementation_->needs_flush_ = true;
}

void QuicClientConnection::send_datagram(TimePoint now, ByteView prefix, ByteView payload) {
  Implementation& self = *implementation_;
  if (self.policy_.should_bundle_acknowledgement(now)) self.prepare_acknowledgement(false);
  const std::array<ngtcp2_vec, 2> parts{{{const_cast<std::uint8_t*>(prefix.data()), prefix.size()},
                                         {const_cast<std::uint8_t*>(payload.data()), payload.size()}}};
  ByteArray<kMaxMessageSize> packet;
  for (int is_accepted = 0; is_accepted == 0 && !self.is_closed_;) {
    const ngtcp2_ssize size =
        ngtcp2_conn_writev_datagram(self.connection_, nullptr, nullptr, packet.data(), packet.size(), &is_accepted, 0,
                                    0, parts.data(), parts.size(), to_timestamp(now));
    if (size < 0) return self.close_connection(now, static_cast<int>(size));
    if (size == 0) return;
    self.observer_.send_packet(ByteView(packet).first(size));
  }
}

bool QuicClientConnection::is_closed() const { return implementation_->is_closed_; }

}  // namespace braidcast
