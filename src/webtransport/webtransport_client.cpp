#include "webtransport/webtransport_client.h"

#include <algorithm>

#include "webtransport/http3_acceptor.h"
#include "webtransport/quic_client_connection.h"

namespace braidcast {
namespace {

// The session is on the first bidirectional stream.
constexpr ByteArray<1> kDatagramPrefix{0};
constexpr Duration kChromiumHandshakeTimeout = 4s;

}  // namespace

class WebTransportClient::Session : private QuicClientObserver {
 public:
  Session(TimePoint now, WebTransportClient& client, const Endpoint& peer)
      : output_(client.output_),
        profile_(client.profile_),
        peer_(peer),
        start_time_(now),
        connection_(now, client.tls_, profile_, *this) {}

  void receive_packet(TimePoint now, const Datagram& packet) {
    connection_.receive_packet(now, packet.payload, packet.arrival_time);
    timeout_.reset();
    if (is_ready_ && !held_message_.empty()) send_burst(now, {peer_, {}, std::exchange(held_message_, {})});
  }

  void send_burst(TimePoint now, const Burst& burst) {
    if (!is_ready_) return held_message_.assign(burst.message.begin(), burst.message.end());
    for (const ByteView payload : list_datagrams(burst)) connection_.send_datagram(now, kDatagramPrefix, payload);
    timeout_.reset();
  }

  [[nodiscard]] bool is_ready() const { return is_ready_ && !connection_.is_closed(); }
  [[nodiscard]] bool is_connecting(TimePoint now) const {
    return !is_ready_ && now - start_time_ < kChromiumHandshakeTimeout;
  }

  // Returns whether the session is still open.
  bool process_timeouts(TimePoint now) {
    if (get_next_timeout() > now) return true;
    connection_.process_timeouts(now);
    timeout_.reset();
    return !connection_.is_closed();
  }

  TimePoint get_next_timeout() {
    if (!timeout_) timeout_ = connection_.get_next_timeout();
    return *timeout_;
  }

 private:
  void handle_stream_data(std::int64_t stream_id, ByteView bytes) override {
    // As a browser does, it waits for the server's SETTINGS.
    if (!std::exchange(has_sent_request_, true)) send_request();
    if (stream_id != 0) return;
    response_.insert(response_.end(), bytes.begin(), bytes.end());
    ByteView input = response_;
    const std::optional<Http3Frame> frame = take_frame(input);
    is_ready_ = frame && decode_fields(frame->payload).value_or(HttpFields{})[":status"] == "200";
  }

  void send_request() {
    const HttpFields request{
        {":method", "CONNECT"},
        {":protocol", "webtransport"},
        {":scheme", "https"},
        {":authority", format_endpoint(peer_)},
        {":path", profile_ == ClientProfile::kFirefox ? kLimitedCoalescingPath : kWebTransportPath}};
    connection_.write_new_stream(false, encode_control_stream());
    connection_.write_new_stream(true, encode_headers_frame(request));
  }

  void handle_datagram(ByteView payload, TimePoint arrival_time) override {
    if (take_quic_integer(payload) == 0U)
      output_.deliver_datagram({.source = peer_, .payload = payload, .arrival_time = arrival_time});
  }

  void send_packet(ByteView packet) override { output_.send_segments(peer_, packet, packet.size()); }

  TunnelOutput& output_;
  ClientProfile profile_;
  Endpoint peer_;
  TimePoint start_time_;
  std::optional<TimePoint> timeout_;  // Caches that of `connection_`, which is read after every packet of any session.
  Bytes held_message_;
  Bytes response_;
  bool has_sent_request_ = false;
  bool is_ready_ = false;
  QuicClientConnection connection_;
};

WebTransportClient::WebTransportClient(TunnelOutput& output, ClientProfile profile)
    : output_(output), profile_(profile) {}

WebTransportClient::~WebTransportClient() = default;

void WebTransportClient::receive_packet(TimePoint now, const Datagram& packet) {
  const auto entry = sessions_.find(packet.source);
  if (entry == sessions_.end()) return;
  entry->second->receive_packet(now, packet);
  has_contact_ |= entry->second->is_ready();
}

void WebTransportClient::send_burst(TimePoint now, const Burst& burst) {
  auto entry = sessions_.find(burst.destination);
  if (entry == sessions_.end()) {
    if (!can_start_handshake(now, burst.destination)) return;
    entry = sessions_.emplace(burst.destination, std::make_unique<Session>(now, *this, burst.destination)).first;
  }
  entry->second->send_burst(now, burst);
}

// As the page's HandshakeLimiter: without contact, one handshake shows whether the seeders of ended sessions are back.
bool WebTransportClient::can_start_handshake(TimePoint now, const Endpoint& peer) const {
  return profile_ == ClientProfile::kFirefox || has_contact_ || !ended_peers_.contains(peer) ||
         std::ranges::none_of(sessions_, [now](const auto& entry) { return entry.second->is_connecting(now); });
}

void WebTransportClient::process_timeouts(TimePoint now) {
  std::vector<Endpoint> peers;
  std::erase_if(sessions_, [&](const auto& entry) {
    if (entry.second->process_timeouts(now)) return false;
    ended_peers_.insert(peers.emplace_back(entry.first));
    has_contact_ = false;
    return true;
  });
  for (const Endpoint& peer : peers) output_.deliver_datagram({.source = peer});
}

TimePoint WebTransportClient::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& entry : sessions_) timeout = std::min(timeout, entry.second->get_next_timeout());
  return timeout;
}

}  // namespace braidcast
