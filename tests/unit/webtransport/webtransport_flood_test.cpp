// A real Server behind a WebTransportServer, on a network without delay.
#include <deque>

#include "support/flooded_server.h"
#include "support/handshake_runner.h"
#include "webtransport/webtransport_client.h"
#include "webtransport/webtransport_server.h"

namespace braidcast {
namespace {

constexpr Endpoint kServerEndpoint = Endpoint::from_ipv4(0x7F000001, 7000);
constexpr std::size_t kMaxSessionCount = 32;

class WebTransportFloodTest : public FloodedServer, public testing::Test {
 protected:
  struct Packet {
    Endpoint source;
    Endpoint destination;
    Bytes payload;
  };

  struct Host : TunnelOutput {
    Host(WebTransportFloodTest& owner, const Endpoint& address) : test(owner), endpoint(address) {}

    void send_segments(const Endpoint& destination, ByteView datagrams, std::size_t segment_size) override {
      for (std::size_t offset = 0; offset < datagrams.size(); offset += segment_size) {
        const ByteView payload = datagrams.subspan(offset, std::min(segment_size, datagrams.size() - offset));
        test.packets.push_back({endpoint, destination, {payload.begin(), payload.end()}});
        if (endpoint == kServerEndpoint)
          test.wire_output.push_back(
              {.time = test.now, .size = DataSize{std::ssize(payload)} + destination.get_header_size()});
      }
    }
    void deliver_datagram(const Datagram& datagram) override {
      if (endpoint == kServerEndpoint) test.server.receive_datagram(test.now, datagram);
    }

    WebTransportFloodTest& test;
    Endpoint endpoint;
  };

  struct Browser : Host {
    using Host::Host;
    WebTransportClient tunnel{*this};
  };

  WebTransportFloodTest() { server.set_session_registry(Transport::kDatagram, &tunnel); }

  void send_burst(const Burst& burst) override {
    FloodedServer::send_burst(burst);
    if (tunnel.has_peer(burst.destination)) tunnel.send_burst(now, burst);
  }
  void attach_viewer(TestClient& viewer) override {
    viewer.claims.is_in_session = true;
    viewer.endpoint = Endpoint::from_ipv4(0x0A000000 + viewer.claims.token_id, viewer.endpoint.port);
  }
  void send_message(const TestClient& client, ByteView message) override {
    Browser& browser = browsers.try_emplace(client.endpoint, *this, client.endpoint).first->second;
    browser.tunnel.send_burst(now, {kServerEndpoint, {}, message});
  }
  void exchange_packets() override {
    for (; !packets.empty(); packets.pop_front()) {
      const Packet& packet = packets.front();
      if (packet.destination == kServerEndpoint) {
        tunnel.receive_packet(now, {packet.source, packet.payload});
      } else if (const auto entry = browsers.find(packet.destination); entry != browsers.end()) {
        entry->second.tunnel.receive_packet(now, {packet.source, packet.payload});
      }
    }
    run_all_handshakes(now, tunnel);
    tunnel.process_timeouts(now);
    for (auto& [endpoint, browser] : browsers) browser.tunnel.process_timeouts(now);
    ASSERT_LE(tunnel.get_session_count(), kMaxSessionCount + kMaxSessionCount / kHandshakeReserveDivisor);
  }
  [[nodiscard]] const std::vector<SentBurst>& get_wire_output() const override { return wire_output; }

  std::vector<TestClient> open_all_sessions(bool has_token) {
    std::vector<TestClient> clients(kMaxSessionCount);
    for (TestClient& client : clients) {
      attach_viewer(client = make_client(kFloodClaims));
      Bytes hello = encode_hello(client);
      hello.back() ^= has_token ? 0 : 1;
      send_message(client, hello);
      run_network(20ms);
      EXPECT_EQ(accept_welcome(client), has_token);
      send_message(client, encode_request(client));
    }
    run_network(20ms);
    EXPECT_EQ(tunnel.get_session_count(), kMaxSessionCount);
    return clients;
  }
  void run_network(Duration duration) {
    for (; duration > 0ms; duration -= 1ms) {
      advance_time(1ms);
      exchange_packets();
    }
  }
  // About the server's cap.
  void send_polls(std::vector<TestClient>& clients) {
    for (int count = 0; count < 20; ++count) {
      TestClient& client = clients[poll_count++ % clients.size()];
      if (tunnel.has_peer(client.endpoint)) send_message(client, encode_request(client, {.needs_status = true}));
    }
  }

  std::deque<Packet> packets;
  std::vector<SentBurst> wire_output;
  std::size_t poll_count = 0;
  Host server_host{*this, kServerEndpoint};
  WebTransportServer tunnel{{.pool_secret = {1},
                             .read_unix_time = [] { return 1'800'000'000s; },
                             .get_max_session_count = [] { return kMaxSessionCount; }},
                            server_host,
                            server.get_output()};
  std::map<Endpoint, Browser> browsers;
};

TEST_F(WebTransportFloodTest, ClientWithoutATokenHarmsNobody) {
  std::vector<TestClient> clients = open_all_sessions(/*has_token=*/false);
  check_playback([&] { send_polls(clients); });
}

TEST_F(WebTransportFloodTest, TokenThatHoldsAllSessionsHarmsNobody) {
  std::vector<TestClient> clients = open_all_sessions(/*has_token=*/true);
  check_playback([&] { send_polls(clients); });
}

TEST_F(WebTransportFloodTest, RepliesToPlainDatagramsFromItsAddressDoNotAuthenticateASession) {
  for (TestClient client : open_all_sessions(/*has_token=*/false)) {
    client.claims.is_in_session = false;
    deliver_datagram(client.endpoint, encode_hello(client));  // As recorded from a viewer.
    run_network(5ms);
    ASSERT_TRUE(accept_welcome(client));
  }
  run_network(10s);
  EXPECT_EQ(tunnel.get_session_count(), 0U);
}

}  // namespace
}  // namespace braidcast
