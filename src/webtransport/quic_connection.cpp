#include "webtransport/quic_connection.h"

#include <gnutls/crypto.h>

#include <algorithm>

#include "webtransport/gnutls_support.h"
#include "webtransport/ngtcp2_internals.h"
#include "webtransport/ngtcp2_support.h"

namespace braidcast {
namespace {

// A media packet with the longest short header, a DATAGRAM frame's type and length, a quarter stream ID and the tag.
constexpr std::size_t kMaxPacketSize = (1 + NGTCP2_MAX_CIDLEN + 4) + (1 + 2) + 1 + kPacketSize + 16;
static_assert(kMaxPacketSize <= kMaxMessageSize, "a packet fits the IPv6 minimum MTU");
// The limits of one UDP_SEGMENT message. With its headers it must stay below 64 kB, or the kernel segments it in
// software. The longest burst fits if the peer's connection ID is empty, as Chromium's is.
constexpr std::size_t kMaxBatchSize = 65'468;
constexpr std::size_t kMaxBatchPacketCount = 64;
constexpr int kMaxCoalescedCount = 10;
// Tells apart more packets than a session can get before its idle timeout.
constexpr std::size_t kPacketNumberSize = 3;
// Never raised, so they bound what a peer can make this side buffer. Media travels in datagrams.
constexpr std::uint64_t kMaxStreamDataSize = 16'384;
constexpr std::uint64_t kMaxStreamCount = 8;
// For each encryption level. QUIC has no flow control for it. A ClientHello with a post-quantum key has 2 kB.
constexpr std::uint64_t kMaxCryptoDataSize = 16'384;

// Shared by the connections of a thread, so that it stays in the cache.
std::uint8_t* get_batch_buffer() {
  thread_local Bytes buffer(kMaxBatchSize + kMaxPacketSize);
  return buffer.data();
}

ngtcp2_settings make_settings(TimePoint now) {
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.initial_ts = to_timestamp(now);
  // The default of 333 ms repeats a lost handshake packet only after 1 s.
  settings.initial_rtt = 100 * NGTCP2_MILLISECONDS;
  settings.max_tx_udp_payload_size = kMaxPacketSize;
  settings.no_tx_udp_payload_size_shaping = 1;
  settings.no_pmtud = 1;
  return settings;
}

ngtcp2_transport_params make_parameters() {
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_streams_bidi = parameters.initial_max_streams_uni = kMaxStreamCount;
  parameters.initial_max_data = parameters.initial_max_stream_data_uni = kMaxStreamDataSize;
  parameters.initial_max_stream_data_bidi_local = parameters.initial_max_stream_data_bidi_remote = kMaxStreamDataSize;
  parameters.max_datagram_frame_size = UINT16_MAX;
  parameters.max_idle_timeout = 30 * NGTCP2_SECONDS;
  return parameters;
}

}  // namespace

class QuicConnection::Implementation {
 public:
  Implementation(TimePoint now, const TlsContext& tls, const Secret& reset_secret, const Endpoint& peer,
                 const InitialPacket* initial, QuicObserver& observer)
      : observer_(observer),
        tls_(tls),
        session_(tls.make_session()),
        reset_secret_(reset_secret),
        first_id_byte_(initial != nullptr ? initial->destination_id[0] : generate_connection_id(0)[1]) {
    const ngtcp2_callbacks callbacks = make_callbacks();
    ngtcp2_settings settings = make_settings(now);
    ngtcp2_transport_params parameters = make_parameters();
    ngtcp2_cid id{};
    QuicPath path(peer);
    int status = 0;
    if (initial != nullptr) {
      issue_connection_id(id, parameters.stateless_reset_token);
      const bool is_retry = !initial->original_destination_id.empty();
      parameters.stateless_reset_token_present = parameters.original_dcid_present = 1;
      parameters.original_dcid = to_ngtcp2_id(is_retry ? initial->original_destination_id : initial->destination_id);
      if (is_retry) {
        parameters.retry_scid = to_ngtcp2_id(initial->destination_id);
        parameters.retry_scid_present = 1;
        settings.token = initial->token.data();
        settings.tokenlen = initial->token.size();
        settings.token_type = NGTCP2_TOKEN_TYPE_RETRY;
      }
      const ngtcp2_cid peer_id = to_ngtcp2_id(initial->source_id);
      status = ngtcp2_conn_server_new(&connection_, &peer_id, &id, path.get_path(), initial->version, &callbacks,
                                      &settings, &parameters, &allocator_, this);
    } else {
      const ngtcp2_cid peer_id = to_ngtcp2_id(generate_connection_id(first_id_byte_));
      status = ngtcp2_conn_client_new(&connection_, &peer_id, &id, path.get_path(), NGTCP2_PROTO_VER_V1, &callbacks,
                                      &settings, &parameters, &allocator_, this);
    }
    if (status != 0) throw std::bad_alloc();
    install_fixed_window(connection_);
    gnutls_session_set_ptr(session_.get(), &reference_);
    ngtcp2_conn_set_tls_native_handle(connection_, session_.get());
  }
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() { ngtcp2_conn_del(connection_); }

 private:
  friend class QuicConnection;

  static Implementation& get_self(void* user_data) { return *static_cast<Implementation*>(user_data); }
  static ngtcp2_callbacks make_callbacks();

  void issue_connection_id(ngtcp2_cid& result, std::uint8_t* reset_token) {
    const QuicConnectionId id = generate_connection_id(first_id_byte_);
    result = to_ngtcp2_id(id);
    std::ranges::copy(derive_reset_token(reset_secret_, id), reset_token);
    observer_.handle_connection_id(id, true);
  }

  // Sends stream data, acknowledgements and the handshake.
  void send_frames(TimePoint now) {
    needs_flush_ = false;
    while (!is_closed_) {
      const StreamData* data = unsent_index_ < streams_.size() ? &streams_[unsent_index_] : nullptr;
      const ByteView unsent = data != nullptr ? ByteView(data->bytes).subspan(unsent_offset_) : ByteView{};
      QuicPath path;
      ngtcp2_ssize accepted_size = -1;
      const ngtcp2_ssize size = ngtcp2_conn_write_stream(
          connection_, path.get_path(), nullptr, get_batch_buffer(), NGTCP2_MAX_UDP_PAYLOAD_SIZE, &accepted_size,
          data != nullptr && data->is_last ? NGTCP2_WRITE_STREAM_FLAG_FIN : 0, data != nullptr ? data->stream_id : -1,
          unsent.data(), unsent.size(), to_timestamp(now));
      // A peer whose flow control blocks these few bytes also ends here.
      if (size < 0) return handle_error(now, static_cast<int>(size));
      if (size == 0) return;
      unsent_offset_ += std::max<ngtcp2_ssize>(accepted_size, 0);
      if (data != nullptr && unsent_offset_ == data->bytes.size()) {
        ++unsent_index_;
        unsent_offset_ = 0;
      }
      observer_.send_packets(now, path.get_peer(), ByteView(get_batch_buffer(), size), size, false);
    }
  }

  void handle_error(TimePoint now, int status) {
    needs_retry_ = status == NGTCP2_ERR_RETRY;
    is_closed_ = status == NGTCP2_ERR_DRAINING || status == NGTCP2_ERR_DROP_CONN || status == NGTCP2_ERR_RETRY ||
                 status == NGTCP2_ERR_IDLE_CLOSE;
    ngtcp2_ccerr error{};
    ngtcp2_ccerr_set_liberr(&error, status, nullptr, 0);
    if (status == NGTCP2_ERR_CRYPTO) {
      ngtcp2_ccerr_set_tls_alert(&error, ngtcp2_conn_get_tls_alert(connection_), nullptr, 0);
    }
    send_close(now, error);
  }

  void send_close(TimePoint now, const ngtcp2_ccerr& error) {
    if (std::exchange(is_closed_, true)) return;
    QuicPath path;
    const ngtcp2_ssize size =
        ngtcp2_conn_write_connection_close(connection_, path.get_path(), nullptr, get_batch_buffer(),
                                           NGTCP2_MAX_UDP_PAYLOAD_SIZE, &error, to_timestamp(now));
    if (size > 0) observer_.send_packets(now, path.get_peer(), ByteView(get_batch_buffer(), size), size, false);
  }

  QuicObserver& observer_;
  TlsContext tls_;
  std::shared_ptr<gnutls_session_int> session_;
  Secret reset_secret_;
  std::uint8_t first_id_byte_;
  std::size_t memory_size_ = 0;
  ngtcp2_mem allocator_ = make_counting_allocator(memory_size_);
  ngtcp2_conn* connection_ = nullptr;
  ngtcp2_crypto_conn_ref reference_{
      [](ngtcp2_crypto_conn_ref* reference) { return get_self(reference->user_data).connection_; }, this};
  std::vector<StreamData> streams_;  // ngtcp2 retransmits from these bytes.
  std::size_t unsent_index_ = 0;
  std::size_t unsent_offset_ = 0;
  std::vector<Bytes> received_datagrams_;  // Delivered after ngtcp2 returns, because their handler sends.
  bool limits_coalescing_ = false;
  bool needs_flush_ = true;
  bool is_closed_ = false;
  bool needs_retry_ = false;
};

ngtcp2_callbacks QuicConnection::Implementation::make_callbacks() {
  ngtcp2_callbacks callbacks = make_crypto_callbacks();
  callbacks.get_new_connection_id = [](ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* token, std::size_t, void* self) {
    get_self(self).issue_connection_id(*id, token);
    return 0;
  };
  callbacks.remove_connection_id = [](ngtcp2_conn*, const ngtcp2_cid* removed, void* self) {
    QuicConnectionId id;
    std::copy_n(removed->data, id.size(), id.begin());
    get_self(self).observer_.handle_connection_id(id, false);
    return 0;
  };
  callbacks.recv_crypto_data = [](ngtcp2_conn* connection, ngtcp2_encryption_level level, std::uint64_t offset,
                                  const std::uint8_t* data, std::size_t size, void* self) {
    // GnuTLS would obey a KeyUpdate, which RFC 9001, Section 6 forbids, and make ngtcp2 install its keys twice.
    const bool is_forbidden = ngtcp2_conn_is_server(connection) != 0 && level == NGTCP2_ENCRYPTION_LEVEL_1RTT;
    if (is_forbidden || offset + size > kMaxCryptoDataSize) {
      ngtcp2_conn_set_tls_alert(connection, GNUTLS_A_UNEXPECTED_MESSAGE);
      return NGTCP2_ERR_CRYPTO;
    }
    return ngtcp2_crypto_recv_crypto_data_cb(connection, level, offset, data, size, self);
  };
  callbacks.path_validation = [](ngtcp2_conn*, std::uint32_t, const ngtcp2_path* validated_path, const ngtcp2_path*,
                                 ngtcp2_path_validation_result result, void* self) {
    QuicPath path;
    ngtcp2_path_copy(path.get_path(), validated_path);
    if (result == NGTCP2_PATH_VALIDATION_RESULT_SUCCESS) get_self(self).observer_.handle_migration(path.get_peer());
    return 0;
  };
  callbacks.recv_tx_key = [](ngtcp2_conn*, ngtcp2_encryption_level level, void* self) {
    if (level == NGTCP2_ENCRYPTION_LEVEL_1RTT) get_self(self).observer_.handle_application_keys();
    return 0;
  };
  callbacks.recv_stream_data = [](ngtcp2_conn*, std::uint32_t flags, std::int64_t stream_id, std::uint64_t,
                                  const std::uint8_t* data, std::size_t size, void* self, void*) {
    get_self(self).observer_.handle_stream_data(stream_id, {data, size}, (flags & NGTCP2_STREAM_DATA_FLAG_FIN) != 0);
    return 0;
  };
  callbacks.stream_reset = [](ngtcp2_conn*, std::int64_t stream_id, std::uint64_t, std::uint64_t, void* self, void*) {
    get_self(self).observer_.handle_stream_data(stream_id, {}, true);
    return 0;
  };
  callbacks.recv_datagram = [](ngtcp2_conn*, std::uint32_t, const std::uint8_t* data, std::size_t size, void* self) {
    get_self(self).received_datagrams_.emplace_back(data, data + size);
    return 0;
  };
  return callbacks;
}

QuicConnection::QuicConnection(TimePoint now, const TlsContext& tls, const Secret& reset_secret, const Endpoint& peer,
                               const InitialPacket* initial, QuicObserver& observer)
    : implementation_(std::make_unique<Implementation>(now, tls, reset_secret, peer, initial, observer)) {}

QuicConnection::~QuicConnection() = default;

void QuicConnection::receive_packet(TimePoint now, const Endpoint& source, ByteView packet) {
  Implementation& self = *implementation_;
  if (self.is_closed_) return;
  QuicPath path(source);
  const int status =
      ngtcp2_conn_read_pkt(self.connection_, path.get_path(), nullptr, packet.data(), packet.size(), to_timestamp(now));
  if (status != 0) return self.handle_error(now, status);
  self.needs_flush_ = true;
  for (const Bytes& payload : self.received_datagrams_) self.observer_.handle_datagram(payload);
  self.received_datagrams_.clear();
}

void QuicConnection::process_timeouts(TimePoint now) {
  Implementation& self = *implementation_;
  if (self.is_closed_) return;
  const int status = ngtcp2_conn_handle_expiry(self.connection_, to_timestamp(now));
  status == 0 ? self.send_frames(now) : self.handle_error(now, status);
}

TimePoint QuicConnection::get_next_timeout() const {
  if (implementation_->is_closed_ || implementation_->needs_flush_) return kDistantPast;
  const ngtcp2_tstamp expiry = ngtcp2_conn_get_expiry(implementation_->connection_);
  return TimePoint(Duration(expiry / NGTCP2_MICROSECONDS + 1));
}

std::optional<std::int64_t> QuicConnection::open_stream(bool is_bidirectional) {
  std::int64_t stream_id = 0;
  const auto open = is_bidirectional ? ngtcp2_conn_open_bidi_stream : ngtcp2_conn_open_uni_stream;
  if (open(implementation_->connection_, &stream_id, nullptr) != 0) return std::nullopt;
  return stream_id;
}

void QuicConnection::write_stream(StreamData data) {
  implementation_->streams_.push_back(std::move(data));
  implementation_->needs_flush_ = true;
}

void QuicConnection::send_datagrams(TimePoint now, ByteView prefix, std::span<const ByteView> payloads) {
  Implementation& self = *implementation_;
  std::uint8_t* const buffer = get_batch_buffer();
  std::size_t batch_size = 0;
  std::size_t segment_size = 0;
  Endpoint destination;
  QuicPath path;
  for (int count = 1; !payloads.empty() && !self.is_closed_; ++count) {
    const std::size_t number_size =
        kPacketNumberSize + (self.limits_coalescing_ && count % kMaxCoalescedCount != 0 ? 1 : 0);
    const std::array<ngtcp2_vec, 2> parts{{{const_cast<std::uint8_t*>(prefix.data()), prefix.size()},
                                           {const_cast<std::uint8_t*>(payloads[0].data()), payloads[0].size()}}};
    int is_accepted = 1;
    // The last packet takes ngtcp2's own path, which adds acknowledgements and keeps measuring the round trip.
    ngtcp2_ssize result = payloads.size() == 1
                              ? 0
                              : write_untracked_datagram(self.connection_, path.get_path(), buffer + batch_size,
                                                         kMaxPacketSize, number_size, parts.data(), parts.size());
    if (result == 0) {
      result =
          ngtcp2_conn_writev_datagram(self.connection_, path.get_path(), nullptr, buffer + batch_size, kMaxPacketSize,
                                      &is_accepted, 0, 0, parts.data(), parts.size(), to_timestamp(now));
    }
    if (result < 0) return self.handle_error(now, static_cast<int>(result));
    if (result == 0) break;
    if (is_accepted != 0) payloads = payloads.subspan(1);
    const auto size = static_cast<std::size_t>(result);
    if (batch_size > 0 && (size > segment_size || batch_size % segment_size != 0 || path.get_peer() != destination ||
                           batch_size + size > std::min(kMaxBatchSize, segment_size * kMaxBatchPacketCount))) {
      self.observer_.send_packets(now, destination, {buffer, batch_size}, segment_size, true);
      std::memmove(buffer, buffer + std::exchange(batch_size, 0), size);
    }
    if (batch_size == 0) {
      segment_size = size;
      destination = path.get_peer();
    }
    batch_size += size;
  }
  if (batch_size > 0) self.observer_.send_packets(now, destination, {buffer, batch_size}, segment_size, true);
}

void QuicConnection::limit_coalescing() { implementation_->limits_coalescing_ = true; }

void QuicConnection::close_connection(TimePoint now, Http3Error reason) {
  ngtcp2_ccerr error{};
  ngtcp2_ccerr_set_application_error(&error, static_cast<std::uint64_t>(reason), nullptr, 0);
  implementation_->send_close(now, error);
}

bool QuicConnection::is_closed() const { return implementation_->is_closed_; }

bool QuicConnection::needs_retry() const { return implementation_->needs_retry_; }

std::size_t QuicConnection::get_memory_size() const { return implementation_->memory_size_; }

}  // namespace braidcast
