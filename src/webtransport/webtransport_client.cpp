#include "webtransport/webtransport_client.h"

#include "webtransport/quic_connection.h"

namespace braidcast {
namespace {

// The session is on the first bidirectional stream.
constexpr ByteArray<1> kDatagramPrefix{0};
// As measured for Firefox, and for Chromium on a lossy link. Acknowledgements are a large part of a seeder's cost.
constexpr int kPacketsPerAcknowledgement = 4;

}  // namespace

class WebTransportClient::Session : private QuicObserver {
 public:
  Session(TimePoint now, WebTransportClient& client, const Endpoint& peer)
      : output_(client.output_), peer_(peer), connection_(now, client.tls_, generate_secret(), peer, nullptr, *this) {}

  QuicConnection& get_connection() { return connection_; }

  void receive_packet(TimePoint now, const Datagram& packet) {
    connection_.receive_packet(now, packet.source, packet.payload);
    if (++packet_count_ % kPacketsPerAcknowledgement == 0) connection_.process_timeouts(now);
    if (is_ready_ && !held_message_.empty()) send_burst(now, {peer_, {}, std::exchange(held_message_, {})});
  }

  void send_burst(TimePoint now, const Burst& burst) {
    if (is_ready_) return connection_.send_datagrams(now, kDatagramPrefix, list_datagrams(burst));
    held_message_.assign(burst.message.begin(), burst.message.end());
  }

 private:
  void handle_application_keys() override {}
  void handle_connection_id(QuicConnectionId /*id*/, bool /*is_added*/) override {}

  void handle_stream_data(std::int64_t stream_id, ByteView bytes, bool /*is_last*/) override {
    // As a browser does, it waits for the server's SETTINGS.
    if (!std::exchange(has_sent_request_, true)) send_request();
    if (stream_id != 0) return;
    response_.insert(response_.end(), bytes.begin(), bytes.end());
    ByteView input = response_;
    const std::optional<Http3Frame> frame = take_frame(input);
    is_ready_ = frame && decode_fields(frame->payload).value_or(HttpFields{})[":status"] == "200";
  }

  void send_request() {
    const HttpFields request{{":method", "CONNECT"},
                             {":protocol", "webtransport"},
                             {":scheme", "https"},
                             {":authority", format_endpoint(peer_)},
                             {":path", kWebTransportPath}};
    if (const auto id = connection_.open_stream(false)) connection_.write_stream({*id, encode_control_stream()});
    if (const auto id = connection_.open_stream(true)) connection_.write_stream({*id, encode_headers_frame(request)});
  }

  void handle_datagram(ByteView payload) override {
    if (take_quic_integer(payload) == 0U) output_.deliver_datagram({peer_, payload});
  }

  void send_packets(TimePoint /*now*/, const Endpoint& destination, ByteView packets, std::size_t segment_size,
                    bool /*has_datagrams*/) override {
    output_.send_segments(destination, packets, segment_size);
  }

  TunnelOutput& output_;
  Endpoint peer_;
  Bytes held_message_;
  Bytes response_;
  std::uint64_t packet_count_ = 0;
  bool has_sent_request_ = false;
  bool is_ready_ = false;
  QuicConnection connection_;
};

WebTransportClient::WebTransportClient(TunnelOutput& output) : output_(output) {}

WebTransportClient::~WebTransportClient() = default;

void WebTransportClient::receive_packet(TimePoint now, const Datagram& packet) {
  const auto entry = sessions_.find(packet.source);
  if (entry != sessions_.end()) entry->second->receive_packet(now, packet);
}

void WebTransportClient::send_burst(TimePoint now, const Burst& burst) {
  std::unique_ptr<Session>& session = sessions_[burst.destination];
  if (!session) session = std::make_unique<Session>(now, *this, burst.destination);
  session->send_burst(now, burst);
}

void WebTransportClient::process_timeouts(TimePoint now) {
  for (const auto& [peer, session] : sessions_) {
    if (session->get_connection().get_next_timeout() <= now) session->get_connection().process_timeouts(now);
  }
  std::erase_if(sessions_, [](const auto& entry) { return entry.second->get_connection().is_closed(); });
}

TimePoint WebTransportClient::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& entry : sessions_) timeout = std::min(timeout, entry.second->get_connection().get_next_timeout());
  return timeout;
}

}  // namespace braidcast
