#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <malloc.h>

#include <deque>

#include "protocol/control_messages.h"
#include "support/handshake_runner.h"
#include "support/sample_segment.h"
#include "webtransport/packet_keys.h"
#include "webtransport/transport_parameters.h"
#include "webtransport/webtransport_client.h"
#include "webtransport/webtransport_server.h"

namespace braidcast {
namespace {

constexpr Endpoint kServerEndpoint = Endpoint::from_ipv4(0x7F000001, 7000);
constexpr ByteArray<70> kStatus{static_cast<std::uint8_t>(MessageType::kStatus)};
constexpr ByteArray<10> kRefusal{static_cast<std::uint8_t>(MessageType::kRefusal)};
constexpr Duration kOneWayDelay = 150ms;

Bytes encode_hello(bool is_in_session) {
  MessageBuffer buffer;
  const ByteView hello = encode_message(Hello{.claims = {.is_in_session = is_in_session}}, MessageKey{}, buffer);
  return {hello.begin(), hello.end()};
}

const Bytes kHello = encode_hello(true);

// A server and its clients on a network in virtual time.
class WebTransportTest : public testing::Test, public TransportBudget {
 protected:
  struct Packet {
    TimePoint arrival_time;
    Endpoint source;
    Endpoint destination;
    Bytes payload;
  };

  struct Host : TunnelOutput {
    Host(WebTransportTest& owner, const Endpoint& address) : test(owner), endpoint(address) {}

    void send_segments(const Endpoint& destination, ByteView datagrams, std::size_t segment_size) override {
      ++message_count;
      if (discards_output) return;
      for (std::size_t offset = 0; offset < datagrams.size(); offset += segment_size) {
        const ByteView payload = datagrams.subspan(offset, std::min(segment_size, datagrams.size() - offset));
        sent_size += DataSize{std::ssize(payload)} + destination.get_header_size();
        EXPECT_LE(payload.size() + 48, 1280U) << "exceeds the IPv6 minimum MTU";
        if (test.random.draw_bernoulli(test.loss)) continue;
        test.packets.push_back({test.now + kOneWayDelay, endpoint, destination, {payload.begin(), payload.end()}});
      }
    }
    void deliver_datagram(const Datagram& datagram) override {
      last_source = datagram.source;
      received.emplace_back(datagram.payload.begin(), datagram.payload.end());
    }

    WebTransportTest& test;
    Endpoint endpoint;
    Endpoint last_source;
    std::vector<Bytes> received;
    DataSize sent_size;
    int message_count = 0;
    bool discards_output = false;
  };

  struct Client : Host {
    using Host::Host;
    void send_message(ByteView message) { tunnel.send_burst(test.now, {kServerEndpoint, {}, message}); }
    WebTransportClient tunnel{*this, test.client_profile};
  };

  WebTransportTest() { restart_server(); }

  [[nodiscard]] bool has_budget(TimePoint /*now*/, TrafficClass traffic_class) const override {
    return is_under_cap && (has_excess_budget || traffic_class != TrafficClass::kExcess);
  }
  void consume_budget(TimePoint /*now*/, DataSize size, TrafficClass /*traffic_class*/) override {
    charged_size += size;
  }
  void add_burst_overhead(DataSize size) override { charged_size += size; }

  void restart_server() { server.emplace(config, server_host, *this); }

  Client& add_client(std::uint32_t address = 0x7F000002) {
    Client& client = clients.emplace_back(*this, Endpoint::from_ipv4(address, 1 + clients.size()));
    client.send_message(kHello);
    return client;
  }

  Client& connect_client() {
    Client& client = add_client();
    advance_time(1s);
    return client;
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 5ms) {
      for (; !packets.empty() && packets.front().arrival_time <= now; packets.pop_front()) {
        const Packet& packet = packets.front();
        if (packet.destination == kServerEndpoint) server->receive_packet(now, {packet.source, packet.payload});
        for (Client& client : clients) {
          if (client.endpoint == packet.destination) client.tunnel.receive_packet(now, {packet.source, packet.payload});
        }
      }
      if (has_cpu_time) run_all_handshakes(now, *server);
      server->process_timeouts(now);
      for (Client& client : clients) client.tunnel.process_timeouts(now);
    }
  }

  // Returns the datagrams that the client should receive.
  std::vector<Bytes> send_media(const Endpoint& destination) {
    const PacketSelection selection{segment.parts[0].get(), make_prefix_mask(kMaxBurstPacketCount)};
    const Burst burst{destination, {&selection, 1}, kStatus};
    server->authenticate_session(now, destination, {.has_connection = true});
    server->send_burst(now, burst);
    std::vector<Bytes> datagrams;
    for (const ByteView datagram : list_datagrams(burst)) {
      datagrams.emplace_back(datagram.begin(), datagram.end());
      charged_size += DataSize{std::ssize(datagram)} + destination.get_header_size();
    }
    return datagrams;
  }

  const Segment segment = sample::seal_segment(sample::generate_media(100'000));
  TimePoint now{1000s};
  Random random{1};
  double loss = 0;
  ClientProfile client_profile = ClientProfile::kGeneric;
  bool has_cpu_time = true;  // For handshakes.
  bool is_under_cap = true;
  bool has_excess_budget = true;
  DataSize charged_size;
  std::deque<Packet> packets;
  WebTransportConfig config{
      .pool_secret = {1}, .server_name = "seeder", .read_unix_time = [] { return 1'800'000'000s; }};
  Host server_host{*this, kServerEndpoint};
  std::optional<WebTransportServer> server;
  std::deque<Client> clients;
};

TEST_F(WebTransportTest, FirstDatagramArrivesAfterTwoAndAHalfRoundTrips) {
  const Client& client = add_client();
  advance_time(5 * kOneWayDelay + 10ms);
  EXPECT_THAT(server_host.received, testing::ElementsAre(testing::ElementsAreArray(kHello)));
  EXPECT_EQ(server_host.last_source, client.endpoint);
}

TEST_F(WebTransportTest, DeferredHandshakeIsComputedOnceAndNeedsNoFurtherRetransmission) {
  client_profile = ClientProfile::kChromium;
  has_cpu_time = false;
  add_client();
  advance_time(2500ms);
  EXPECT_EQ(server->get_session_count(), 0U);
  EXPECT_TRUE(server->run_handshake(now, TrafficClass::kUnauthenticated));
  EXPECT_FALSE(server->has_waiting_handshake());
  advance_time(4 * kOneWayDelay + 20ms);
  EXPECT_EQ(server_host.received.size(), 1U);
}

TEST_F(WebTransportTest, HandshakeOfAClientThatHasFallenSilentIsNotComputed) {
  has_cpu_time = false;
  Client& client = add_client();
  advance_time(1s);
  client.discards_output = true;
  advance_time(kMaxHelloAge);
  EXPECT_TRUE(server->has_waiting_handshake());
  EXPECT_FALSE(server->run_handshake(now, TrafficClass::kUnauthenticated));
  EXPECT_FALSE(server->has_waiting_handshake());
}

TEST_F(WebTransportTest, ClientThatHasLostAllSessionsStartsOneHandshakeAtATime) {
  Client& client = connect_client();
  const Burst other_burst{Endpoint::from_ipv4(0x7F000001, 7001), {}, kHello};
  client.tunnel.send_burst(now, other_burst);
  advance_time(40s);
  ASSERT_EQ(client.tunnel.get_session_count(), 0U);
  client.send_message(kHello);
  client.tunnel.send_burst(now, other_burst);
  EXPECT_EQ(client.tunnel.get_session_count(), 1U);
  advance_time(1s);
  client.tunnel.send_burst(now, other_burst);
  EXPECT_EQ(client.tunnel.get_session_count(), 2U);
}

TEST_F(WebTransportTest, DeliversEveryMessageThatAViewerSends) {
  Client& client = connect_client();
  std::vector<Bytes> expected{kHello};
  const auto send_message = [&](const auto& message) {
    MessageBuffer buffer;
    const ByteView payload = encode_message(message, MessageKey{}, buffer);
    client.send_message(expected.emplace_back(payload.begin(), payload.end()));
  };
  send_message(Request{});
  send_message(CorruptionReport{});
  send_message(EpochReport{.commit = segment.commit});
  advance_time(1s);
  EXPECT_EQ(server_host.received, expected);
}

TEST_F(WebTransportTest, BurstIsOneMessageAndEveryByteCountsAgainstTheCap) {
  const Client& client = connect_client();
  advance_time(1s);
  const int message_count = server_host.message_count;
  const std::vector<Bytes> expected = send_media(client.endpoint);
  EXPECT_EQ(server_host.message_count, message_count + 1);
  advance_time(1s);
  EXPECT_EQ(client.received, expected);
  EXPECT_EQ(charged_size, server_host.sent_size);
}

TEST_F(WebTransportTest, AcknowledgementsJoinTheBursts) {
  client_profile = ClientProfile::kChromium;
  Client& client = connect_client();
  advance_time(1s);
  const int message_count = server_host.message_count;
  for (int index = 0; index < 20; ++index) {
    client.send_message(kHello);
    advance_time(kMaxAckDelay * 4 / 5);
    send_media(client.endpoint);
  }
  EXPECT_EQ(server_host.message_count - message_count, 20);
  advance_time(kOneWayDelay);
  EXPECT_EQ(server_host.received.size(), 21U);
}

TEST_F(WebTransportTest, AcknowledgesBeforeTheClientsCongestionWindowFills) {
  Client& client = connect_client();
  advance_time(1s);
  const int message_count = server_host.message_count;
  for (std::size_t size = 0; size < kMaxMessageSize; size += kHello.size()) client.send_message(kHello);
  advance_time(kOneWayDelay + 30ms);
  EXPECT_EQ(server_host.message_count - message_count, 1);
}

// Without probe_peer, it would wait for its probe timeout, which includes kMaxAckDelay.
TEST_F(WebTransportTest, ClientRepeatsALostConnectRequestBeforeItsProbeTimeout) {
  client_profile = ClientProfile::kChromium;
  add_client();
  advance_time(2 * kOneWayDelay + 50ms);
  for (Packet& packet : packets) {  // Only the Initial and Handshake packets arrive.
    ByteView rest = packet.payload;
    while (!rest.empty() && has_long_header(rest)) rest = rest.subspan(parse_long_header(rest).value().packet_size);
    packet.payload.resize(packet.payload.size() - rest.size());
  }
  std::erase_if(packets, [](const Packet& packet) { return packet.payload.empty(); });
  advance_time(9 * kOneWayDelay + 50ms);
  EXPECT_EQ(server_host.received.size(), 1U);
}

TEST_F(WebTransportTest, LossDoesNotLimitTheRate) {
  const Client& client = connect_client();
  loss = 0.1;
  double sent_count = 0;
  for (int index = 0; index < 200; ++index, advance_time(100ms)) {
    const std::vector<Bytes> datagrams = send_media(client.endpoint);
    for (const Bytes& datagram : datagrams) server->send_burst(now, {client.endpoint, {}, datagram});
    sent_count += 2 * datagrams.size();
  }
  advance_time(1s);
  EXPECT_NEAR(client.received.size() / sent_count, 0.9, 0.015);
}

TEST_F(WebTransportTest, SessionSurvivesAnOutageAndAChangeOfAddress) {
  Client& client = connect_client();
  const Endpoint first_endpoint = client.endpoint;
  loss = 1;
  for (int index = 0; index < 50; ++index, advance_time(100ms)) send_media(first_endpoint);
  loss = 0;
  client.endpoint = Endpoint::from_ipv4(0x7F000003, 9);
  client.send_message(kHello);
  advance_time(1s);
  EXPECT_EQ(server_host.received.size(), 2U);
  EXPECT_EQ(server_host.last_source, first_endpoint);
  const std::vector<Bytes> expected = send_media(first_endpoint);
  advance_time(200ms);
  EXPECT_EQ(client.received, expected);
}

TEST_F(WebTransportTest, HandshakeSurvivesTheLossOrReorderingOfAnyPacket) {
  client_profile = ClientProfile::kChromium;  // Its ClientHello takes two packets.
  for (const bool is_lost : {false, true}) {
    for (Duration time = 5ms; time < 4 * kOneWayDelay; time += kOneWayDelay) {
      for (std::size_t index = 0, packet_count = 1; index < packet_count; ++index) {
        clients.clear();
        packets.clear();
        server_host.received.clear();
        restart_server();
        add_client();
        advance_time(time + 50ms);
        packet_count = packets.size();
        ASSERT_LT(index, packet_count);
        if (!is_lost) packets.push_back(packets[index]);
        packets.erase(packets.begin() + index);
        advance_time(2s);
        EXPECT_EQ(server_host.received.size(), 1U) << "packet " << index << " at " << time / 1ms << " ms";
      }
    }
  }
}

TEST_F(WebTransportTest, ClientWithAckFrequencySendsFewAcknowledgementsDespiteLoss) {
  client_profile = ClientProfile::kFirefox;
  const Client& client = connect_client();
  loss = 1;
  send_media(client.endpoint);
  advance_time(10ms);  // The first ACK_FREQUENCY frame is lost.
  loss = 0.1;
  advance_time(5s);
  const int message_count = client.message_count;
  for (int index = 0; index < 100; ++index, advance_time(100ms)) send_media(client.endpoint);
  EXPECT_GT(client.received.size(), 4500U);
  EXPECT_LT(client.message_count - message_count, 100);  // Without the frame, it sends over 1,000.
}

TEST_F(WebTransportTest, DiscardsReplayedAndChangedPackets) {
  Client& client = connect_client();
  advance_time(1s);
  client.send_message(kHello);
  Bytes packet = packets.back().payload;
  for (std::uint8_t& byte : packet) {
    byte ^= 0x04;
    server->receive_packet(now, {client.endpoint, packet});
    byte ^= 0x04;
  }
  EXPECT_EQ(server_host.received.size(), 1U);
  for (int count = 0; count < 3; ++count) server->receive_packet(now, {client.endpoint, packet});
  EXPECT_EQ(server_host.received.size(), 2U);
}

TEST_F(WebTransportTest, UpdatesItsKeyAndClosesAtTheLimitOfAnUnacknowledgedKey) {
  constexpr std::int64_t kLimit = PacketEncryptor::kConfidentialityLimit;
  Client& client = connect_client();
  const auto send_lost_packets = [&](std::int64_t count) {
    server_host.discards_output = true;
    for (; count > 0; --count) server->send_burst(now, {client.endpoint, {}, ByteView(kStatus).first(1)});
    server_host.discards_output = false;
  };
  advance_time(1s);
  // With one key, the second burst would exceed the limit.
  for (int round = 0; round < 2; ++round) {
    send_lost_packets(kLimit / 2);
    client.received.clear();
    const std::vector<Bytes> expected = send_media(client.endpoint);
    advance_time(5s);
    EXPECT_TRUE(client.received == expected) << round;
  }
  send_lost_packets(kLimit / 2);
  const int message_count = server_host.message_count;
  send_lost_packets(kLimit);
  EXPECT_LT(server_host.message_count - message_count, kLimit);
  advance_time(10ms);
  EXPECT_EQ(server->get_session_count(), 0U);
}

TEST_F(WebTransportTest, EstablishedSessionKeepsNoHandshakeState) {
  constexpr int kSessionCount = 100;
  for (int index = 0; index < kSessionCount; ++index) add_client();
  advance_time(2s);
  for (const Client& client : clients) send_media(client.endpoint);
  advance_time(1s);
  // Both readings are 0 under AddressSanitizer.
  const std::size_t heap_size = mallinfo2().uordblks;
  server.reset();
  const std::size_t address_table_size = 16'384 * sizeof(TimePoint);
  const std::size_t max_session_size = get_fastest_aes_backend() == AesBackend::kOpenSsl ? 13'000 : 8000;
  EXPECT_LT(heap_size - mallinfo2().uordblks, kSessionCount * max_session_size + address_table_size);
}

TEST_F(WebTransportTest, MigratedSessionYieldsItsFormerAddressToANewClient) {
  Client& first = connect_client();
  advance_time(1s);
  const Endpoint reused_endpoint = std::exchange(first.endpoint, Endpoint::from_ipv4(0x7F000002, 9));
  first.send_message(kHello);
  advance_time(2s);  // ngtcp2 validates the address, and then the MTU.
  Client& second = clients.emplace_back(*this, reused_endpoint);
  second.send_message(kHello);
  advance_time(1s);
  for (Client* client : {&first, &second}) {
    client->send_message(kHello);
    advance_time(200ms);
    const std::vector<Bytes> expected = send_media(server_host.last_source);
    advance_time(200ms);
    EXPECT_TRUE(client->received == expected);
  }
}

TEST_F(WebTransportTest, RestartedServerEndsTheOldSessionWithinARoundTrip) {
  Client& client = connect_client();
  advance_time(1s);
  restart_server();
  client.send_message(kHello);
  advance_time(2 * kOneWayDelay + 10ms);
  EXPECT_EQ(client.tunnel.get_session_count(), 0U);
}

TEST_F(WebTransportTest, OnlyTheServersCheckKeepsASessionOpen) {
  Client& refused = connect_client();
  Client& accepted = connect_client();
  for (int second = 0; second < 75; ++second, advance_time(1s)) {
    if (second < 7) refused.send_message(kHello);
    if (second < 7) server->send_burst(now, {refused.endpoint, {}, kRefusal});
    if (second < 7) server->send_burst(now, {refused.endpoint, {}, kStatus});
    if (second < 65) accepted.send_message(kHello);
    if (second < 40) {
      server->authenticate_session(now, accepted.endpoint, {.has_connection = true});
      server->send_burst(now, {accepted.endpoint, {}, kStatus});
    }
    EXPECT_EQ(server->has_peer(refused.endpoint), second <= 8) << second;
    EXPECT_EQ(server->has_peer(accepted.endpoint), second <= 69) << second;
  }
  EXPECT_EQ(server->get_session_count(), 0U);
}

TEST_F(WebTransportTest, DeliversOnlyTheMessagesOfAViewer) {
  Client& client = connect_client();
  for (const MessageType type : {MessageType::kMedia, MessageType::kStatus, MessageType::kFirstControl}) {
    client.send_message(ByteArray<40>{static_cast<std::uint8_t>(type)});
  }
  advance_time(1s);
  EXPECT_EQ(server_host.received.size(), 1U);
}

TEST_F(WebTransportTest, ManyHandshakesMustProveTheirAddressAndStayWithinTheLimit) {
  config.get_max_session_count = [] { return 140; };
  restart_server();
  for (int index = 0; index < 150; ++index) add_client();
  advance_time(kOneWayDelay + 10ms);
  EXPECT_EQ(server->get_session_count(), 128U);
  advance_time(2s);
  EXPECT_EQ(server->get_session_count(), 140U);
  EXPECT_EQ(server_host.received.size(), 150U);  // The last ten have replaced sessions without a token.
}

TEST_F(WebTransportTest, DiscardsAHelloThatWasMadeForPlainUdp) {
  connect_client().send_message(encode_hello(false));
  advance_time(1s);
  EXPECT_THAT(server_host.received, testing::ElementsAre(kHello));
}

TEST_F(WebTransportTest, FullServerReplacesOnlyASessionWithoutAConnectionOfTheBusiestAddress) {
  config.get_max_session_count = [] { return 5; };
  restart_server();
  const Client& spare = add_client(0x7F000003);
  const Client& playing = connect_client();
  server->authenticate_session(now, playing.endpoint, {.has_connection = true});
  for (int index = 0; index < 3; ++index) {
    const Client& waiting = connect_client();
    server->authenticate_session(now, waiting.endpoint, {});
  }
  const Client& newcomer = add_client(0x7F000004);
  advance_time(2s);
  for (const Client* client : {&spare, &playing, &newcomer}) EXPECT_TRUE(server->has_peer(client->endpoint));
  EXPECT_EQ(server->get_session_count(), 5U);
}

TEST_F(WebTransportTest, TokenThatHoldsAllSessionsLosesItsLatestToAnotherToken) {
  config.get_max_session_count = [] { return 8; };
  restart_server();
  const auto open_connections = [&](std::uint32_t address, std::uint64_t token_id, int count) {
    for (; count > 0; --count) add_client(address);
    advance_time(1500ms);
    for (const Client& client : clients) {
      server->authenticate_session(now, client.endpoint,
                                   {client.endpoint.address == clients[0].endpoint.address ? 1 : token_id, true});
      advance_time(5ms);
    }
  };
  open_connections(0x7F000002, 1, 8);
  open_connections(0x7F000002, 1, 1);
  EXPECT_FALSE(server->has_peer(clients[8].endpoint));
  open_connections(0x7F000003, 2, 1);
  EXPECT_TRUE(server->has_peer(clients[9].endpoint));
  for (int index = 0; index < 8; ++index) EXPECT_EQ(server->has_peer(clients[index].endpoint), index < 7) << index;
}

TEST_F(WebTransportTest, AnswersOnlyAFullSizedPacketOfAnotherVersionWithItsOwnVersion) {
  const auto exchange_packet = [&](ByteArray<4> version, std::size_t size) {
    Bytes packet{0xC0, version[0], version[1], version[2], version[3], 2, 'd', 'd', 1, 's'};
    packet.resize(size);
    packets.clear();
    server->receive_packet(now, {Endpoint{}, packet});
    return packets.empty() ? Bytes{} : Bytes(packets[0].payload.begin() + 1, packets[0].payload.end());
  };
  const Bytes expected{0, 0, 0, 0, 1, 's', 2, 'd', 'd', 0, 0, 0, 1};
  EXPECT_EQ(exchange_packet({0x1A, 0x2A, 0x3A, 0x4A}, 1200), expected);
  EXPECT_EQ(exchange_packet({0x6B, 0x33, 0x43, 0xCF}, 1200), expected);  // Version 2.
  EXPECT_THAT(exchange_packet({0x1A, 0x2A, 0x3A, 0x4A}, 1199), testing::IsEmpty());
  EXPECT_THAT(exchange_packet({0, 0, 0, 0}, 1200), testing::IsEmpty());
  EXPECT_EQ(charged_size, server_host.sent_size);
}

TEST_F(WebTransportTest, OneAddressCannotUseUpTheBudgetForHandshakes) {
  has_excess_budget = false;
  for (int index = 0; index < 50; ++index) add_client();
  const Client& other = add_client(0x7F000003);
  advance_time(1s);
  EXPECT_TRUE(server->has_peer(other.endpoint));
  EXPECT_LE(server->get_session_count(), 10U);
}

// Expected failure: before its Hello, a browser cannot be told from a flood at its own address.
TEST_F(WebTransportTest, KnownIssueFloodOfHandshakesDelaysABrowser) {
  has_excess_budget = false;
  for (int index = 0; index < 50; ++index) add_client();
  const Client& browser = add_client();
  advance_time(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(server->has_peer(browser.endpoint)), "has_peer");
}

TEST_F(WebTransportTest, SendsNothingOfItsOwnWithoutBudget) {
  is_under_cap = false;
  connect_client();
  EXPECT_EQ(server_host.message_count, 0);
  EXPECT_EQ(server->get_session_count(), 0U);
}

// Pages store these hashes, so they must never change.
TEST(CertificateTest, DependsOnlyOnTheSecretAndThePeriod) {
  const auto hash_certificate = [](const Secret& secret, std::int64_t period_index) {
    return format_hex(compute_sha256(derive_certificate(secret, period_index).certificate));
  };
  EXPECT_EQ(hash_certificate({1}, 2975), "e0d5066ca7f55e411d6ea19b12325f15f7d3eca6b74b0a12c9e7c5ac0cf366b3");
  EXPECT_NE(hash_certificate({1}, 2975), hash_certificate({2}, 2975));
  EXPECT_NE(derive_certificate({1}, 2975).private_key, derive_certificate({1}, 2976).private_key);
}

}  // namespace
}  // namespace braidcast
