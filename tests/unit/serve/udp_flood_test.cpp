// Each flood sends 20 messages a millisecond, which is about the server's cap.
#include <deque>

#include "support/flooded_server.h"

namespace braidcast {
namespace {

constexpr int kMessagesPerMillisecond = 20;

class UdpFloodTest : public FloodedServer, public testing::Test {
 protected:
  // Sends a Hello each millisecond, and returns the oldest client that has got its Welcome.
  std::optional<TestClient> poll_new_client() {
    pending_clients_.push_back(make_client(kFloodClaims));
    deliver_datagram(pending_clients_.back().endpoint, encode_hello(pending_clients_.back()));
    if (pending_clients_.size() > 600) pending_clients_.pop_front();
    if (!accept_welcome(pending_clients_.front())) return std::nullopt;
    const TestClient client = pending_clients_.front();
    pending_clients_.pop_front();
    return client;
  }

 private:
  std::deque<TestClient> pending_clients_;
};

TEST_F(UdpFloodTest, ClientWithoutATokenHarmsNobodyAndLeavesNoState) {
  TestClient outsider = make_client();
  Bytes hello = encode_hello(outsider);
  hello.back() ^= 1;
  check_playback([&] {
    for (int count = 0; count < kMessagesPerMillisecond; ++count)
      deliver_datagram(outsider.endpoint, count % 2 == 0 ? hello : encode_request(outsider));
  });
  EXPECT_EQ(server.get_statistics().viewer_count, 8);
}

TEST_F(UdpFloodTest, ClientWithoutATokenLeavesResetsToOtherAddresses) {
  TestClient outsider = make_client();
  ++client_address;
  TestClient viewer = make_client();
  for (int time_ms = 1; time_ms <= 2000; ++time_ms, advance_time(1ms)) {
    for (int count = 0; count < kMessagesPerMillisecond; ++count) send_request(outsider);
    if (time_ms % 200 == 0) send_request(viewer);
  }
  EXPECT_EQ(get_messages<Reset>(viewer).size(), 10U);
}

TEST_F(UdpFloodTest, HellosOfOneTokenKeepNobodyOut) {
  const TestClient client = make_client(kFloodClaims);
  const Bytes hello = encode_hello(client);
  check_playback([&] {
    for (int count = 0; count < kMessagesPerMillisecond; ++count) deliver_datagram(client.endpoint, hello);
  });
}

TEST_F(UdpFloodTest, PollsOfOneTokenKeepNobodyOut) {
  std::vector<TestClient> clients(2000);
  for (TestClient& client : clients) client = connect_client(0, kFloodClaims);
  std::size_t index = 0;
  check_playback([&] {
    for (int count = 0; count < kMessagesPerMillisecond; ++count)
      send_request(clients[index++ % clients.size()], {.needs_status = true});
  });
}

TEST_F(UdpFloodTest, ShortConnectionsOfOneTokenGetNoMorePriorityThanTheirGrants) {
  std::deque<TestClient> clients;
  check_playback([&] {
    if (const auto client = poll_new_client()) {
      clients.push_back(*client);
      clients.back().desired_rate = kMinPartialRate;
      send_request(clients.back(), {.jobs = {clients.back().make_job(0, make_prefix_mask(60), {}, 20ms)}});
    }
    for (; clients.size() > 20; clients.pop_front()) send_request(clients.front(), {.is_closing = true});
  });
}

}  // namespace
}  // namespace braidcast
