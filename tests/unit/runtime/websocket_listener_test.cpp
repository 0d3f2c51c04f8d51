// A real Server behind a listener on the kernel's TCP. No assertion depends on how fast the machine is.
#include "runtime/transport/websocket_listener.h"

#include <sys/socket.h>

#include <list>

#include "runtime/address/socket_address.h"
#include "runtime/transport/tcp_socket.h"
#include "unit/serve/server_fixture.h"
#include "websocket/websocket_stream.h"

namespace braidcast {
namespace {

constexpr DataRate kCap = DataRate::from_mbps(10);
constexpr std::uint32_t kViewerAddress = 0x7F000002;
constexpr std::uint32_t kFloodAddress = 0x7F000003;

struct ServerNode : Node {
  ServerNode(const ServerConfig& config, NodeOutput& output) : server(config, output) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    EXPECT_EQ(datagram.arrival_time, kNever) << "TCP's timestamp includes the wait behind a lost segment";
    keep_connections(now);
    server.receive_datagram(now, datagram);
  }
  void process_timeouts(TimePoint now) override {
    keep_connections(now);
    server.process_timeouts(now);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return server.get_next_timeout(); }
  void begin_shutdown(TimePoint /*now*/) override {}
  // On a slow machine, they would otherwise time out while the test serves others.
  void keep_connections(TimePoint now) {
    if (now - renewal_time > 2s) server.renew_connections(renewal_time = now);
  }

  Server server;
  TimePoint renewal_time = kDistantPast;
};

// Without TLS. It reads only in read_input.
struct Client : TestClient {
  Client(const Endpoint& server, std::uint32_t address, std::uint64_t token_id, int receive_buffer_size)
      : TestClient{.claims = {.token_id = token_id, .is_in_session = true}, .desired_rate = kMinPartialRate},
        descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUF, &receive_buffer_size, sizeof receive_buffer_size);
    const SocketAddress local = to_socket_address(Endpoint::from_ipv4(address, 0), AF_INET);
    const SocketAddress remote = to_socket_address(server, AF_INET);
    check_system_call(bind(descriptor.get(), &local.generic, sizeof local), "bind");
    check_system_call(connect(descriptor.get(), &remote.generic, sizeof remote), "connect");
    send_bytes(output.take_bytes());
  }

  void send_bytes(ByteView bytes) const {
    send(descriptor.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  }
  void send_message(ByteView message) {
    stream.send_datagrams({&message, 1}, output);
    send_bytes(output.take_bytes());
  }
  void request_packets(int count) {
    send_message(ServerHarness::encode_request(*this, {.jobs = {make_job(0, make_prefix_mask(count), {}, 30s)}}));
  }

  // Sends its Hello once the stream is open.
  void read_input(bool has_token = true) {
    Bytes input(100'000);
    const ssize_t size = recv(descriptor.get(), input.data(), input.size(), MSG_DONTWAIT);
    is_closed |= size == 0 || (size < 0 && errno != EAGAIN);
    if (size <= 0) return;
    received_size += size;
    const bool was_open = stream.is_open();
    stream.receive_bytes(MutableByteView(input).first(size), output, [&](ByteView datagram) {
      packet_count += has_message_type(datagram, MessageType::kMedia) ? 1 : 0;
      if (const auto welcome = decode_message<Welcome>(datagram)) {
        id = welcome->connection_id;
        key = derive_connection_key(ServerHarness::derive_client_credential(*this), nonce, id);
      }
    });
    if (has_token && !was_open && stream.is_open()) send_message(ServerHarness::encode_hello(*this));
  }

  FileDescriptor descriptor;
  OutputBuffer output;
  WebSocketStream stream{nullptr, {"localhost", 80, false}, output};
  int packet_count = 0;
  std::int64_t received_size = 0;
  bool is_closed = false;
};

class WebSocketListenerTest : public testing::Test {
 protected:
  WebSocketListenerTest() {
    ServerContent content;
    content.window.add_part(make_segment(kSegment).parts[0]);
    host.call_node([&](TimePoint now) { server.set_content(now, std::make_shared<ServerContent>(content)); });
  }

  Client& add_client(std::uint32_t address, std::uint64_t token_id, int receive_buffer_size = 200'000) {
    return clients.emplace_back(listener.get_local_endpoint(), address, token_id, receive_buffer_size);
  }

  // Calls `is_done` about each millisecond.
  void run_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = read_clock() + 60s;
    Timer timer(loop, [&] { loop.request_stop(); });
    while (!is_done()) {
      ASSERT_LT(read_clock(), deadline);
      timer.set_deadline(read_clock() + 1ms);
      loop.run_until_stopped();
      max_queued_size = std::max(max_queued_size, server.get_output().get_window().get_queued_size());
    }
  }

  Client& connect_client(std::uint32_t address, std::uint64_t token_id, int receive_buffer_size = 200'000) {
    Client& client = add_client(address, token_id, receive_buffer_size);
    run_until([&] {
      client.read_input();
      return client.id != 0;
    });
    return client;
  }

  void check_playback() {
    Client& viewer = connect_client(kViewerAddress, 2);
    viewer.desired_rate = DataRate::from_mbps(2);
    for (int count = 20; count <= 200; count += 20) {
      viewer.request_packets(20);
      run_until([&] {
        viewer.read_input();
        return viewer.packet_count == count;
      });
    }
  }

  EventLoop loop;
  HostedNode<ServerNode> host{loop,
                              {.socket = {.local_endpoint = Endpoint::from_ipv4(0x7F000001, 0)}},
                              ServerConfig{derive_seeder_key(kPublisherKey), Secret{2}, kCap}};
  Server& server = host.get_node().server;
  WebSocketListener listener{host, server, {.local_endpoint = Endpoint::from_ipv4(0x7F000001, 0)}};
  std::list<Client> clients;
  DataSize max_queued_size;
};

TEST_F(WebSocketListenerTest, PingsWithoutATokenGetOnlyTheUnauthenticatedShare) {
  for (int count = 0; count < 200; ++count) add_client(kFloodAddress, 0);
  const auto sum_received_sizes = [&] {
    std::int64_t size = 0;
    for (Client& client : clients) {
      client.read_input(/*has_token=*/false);
      size += client.received_size;
    }
    return DataSize{size};
  };
  run_until([&] { return listener.get_statistics().opened_count == clients.size(); });
  const DataSize initial_size = sum_received_sizes();
  const TimePoint start_time = read_clock();
  Bytes ping{0x89, 0x80 | 125};
  ping.resize(2 + 4 + 125);
  int round_count = 0;
  run_until([&] {
    for (const Client& client : clients) client.send_bytes(ping);
    return ++round_count == 40;
  });
  const DataSize pong_size = sum_received_sizes() - initial_size;
  EXPECT_GT(pong_size, DataSize{});
  EXPECT_LT(pong_size, kCap * 0.27 * (read_clock() - start_time + 300ms));
  check_playback();
}

TEST_F(WebSocketListenerTest, ClosesASessionThatSendsMoreThanItsLimit) {
  Client& client = add_client(kFloodAddress, 0);
  run_until([&] { return listener.get_statistics().opened_count == 1; });
  Bytes pong{0x8A, 0x80 | 125};
  pong.resize(2 + 4 + 125);
  int pong_count = 0;
  run_until([&] {
    client.send_bytes(pong);
    return listener.get_statistics().session_count == 0 || ++pong_count == 500;
  });
  EXPECT_LT(pong_count, 500);
}

TEST_F(WebSocketListenerTest, HandshakeOfAClientThatHasClosedIsNotComputed) {
  shutdown(add_client(kViewerAddress, 0).descriptor.get(), SHUT_WR);
  run_until(
      [&] { return listener.get_statistics().failed_handshake_count + listener.get_statistics().opened_count > 0; });
  EXPECT_EQ(listener.get_statistics().opened_count, 0U);
}

TEST_F(WebSocketListenerTest, HandshakeOfAnotherAddressPassesAFlood) {
  // As while media waits, only 2% of the cap remain, and the handshakes have used them up.
  PacedOutput& output = server.get_output();
  output.set_media_backlog(true);
  output.consume_budget(read_clock(), kCap * 0.02 * 500ms, TrafficClass::kExcess);
  for (int count = 0; count < 200; ++count) add_client(kFloodAddress, 0);
  Client& viewer = add_client(kViewerAddress, 0);
  run_until([&] {
    viewer.read_input(/*has_token=*/false);
    return viewer.stream.is_open();
  });
  EXPECT_LT(listener.get_statistics().opened_count, 100U);
}

TEST_F(WebSocketListenerTest, TokenThatReadsNothingQueuesAtMostHalfOfTheCap) {
  // Each socket takes one burst beyond its limit of unsent bytes, so these could queue more than the cap.
  for (int count = 0; count < 150; ++count)
    connect_client(kFloodAddress, 1, /*receive_buffer_size=*/1).desired_rate = DataRate::from_kbps(5);
  for (Client& client : clients) client.request_packets(60);
  run_until([&] { return listener.get_statistics().blocked_burst_count >= clients.size(); });
  check_playback();
  EXPECT_LT(max_queued_size, kCap * 700ms);
}

TEST_F(WebSocketListenerTest, DeliveredBytesOfOtherSessionsDoNotHoldBackAToken) {
  for (int count = 0; count < 120; ++count) connect_client(kViewerAddress, 1).desired_rate = DataRate::from_kbps(30);
  for (Client& client : clients) client.send_message(ServerHarness::encode_request(client));
  for (Client& client : clients) {
    client.request_packets(6);
    run_until([&] {
      client.read_input();
      return client.packet_count == 6;
    });
  }
  EXPECT_EQ(listener.get_statistics().blocked_burst_count, 0U);
}

}  // namespace
}  // namespace braidcast
