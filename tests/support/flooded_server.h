// A server with playing viewers in virtual time, for the tests that flood it over each transport.
#pragma once

#include "unit/serve/server_fixture.h"

namespace braidcast {

class FloodedServer : public ServerHarness {
 public:
  static constexpr DataRate kCap = DataRate::from_mbps(20);
  static constexpr Claims kFloodClaims{.token_id = 1};

  FloodedServer() : ServerHarness(kCap.to_mbps()) {
    segment.commit.duration = 1s;
    add_all_parts();
    add_commit();
  }

  // Calls `send_flood` each millisecond for 6 s. Meanwhile eight viewers join and take 45% of the cap. Each must get
  // its grant at its first attempt and all packets within 500 ms, and the server must keep its cap.
  void check_playback(const std::function<void()>& send_flood) {
    std::vector<TestClient> viewers;
    std::vector<int> expected_counts;
    for (int time_ms = 0; time_ms < 6000; ++time_ms) {
      send_flood();
      if (time_ms % 500 == 0 && viewers.size() < 8) {
        TestClient& viewer = viewers.emplace_back(make_client({.token_id = 100 + viewers.size()}));
        viewer.desired_rate = DataRate::from_mbps(1.2);
        attach_viewer(viewer);
        send_message(viewer, encode_hello(viewer));
        expected_counts.push_back(0);
      }
      for (std::size_t index = 0; index < viewers.size() && time_ms % 200 == 0 && time_ms < 5500; ++index) {
        if (viewers[index].id == 0 && !accept_welcome(viewers[index])) continue;
        const Job job = viewers[index].make_job(0, make_prefix_mask(kJobPacketCount), {}, 500ms);
        send_message(viewers[index], encode_request(viewers[index], {.jobs = {job}}));
        expected_counts[index] += kJobPacketCount;
      }
      advance_time(1ms);
      exchange_packets();
    }
    for (std::size_t index = 0; index < viewers.size(); ++index) {
      EXPECT_GE(expected_counts[index], 6 * kJobPacketCount) << index;
      EXPECT_EQ(count_packets(viewers[index]), expected_counts[index]) << index;
    }
    EXPECT_LE(compute_peak_rate(get_wire_output()), kCap);
  }

  bool accept_welcome(TestClient& client) {
    const auto entry = welcome_ids_.find(client.endpoint);
    if (entry == welcome_ids_.end()) return false;
    client.id = entry->second;
    client.key = derive_connection_key(derive_client_credential(client), client.nonce, client.id);
    return true;
  }

  void send_burst(const Burst& burst) override {
    ServerHarness::send_burst(burst);
    if (const auto welcome = decode_message<Welcome>(burst.message))
      welcome_ids_[burst.destination] = welcome->connection_id;
  }

  // The defaults are those of plain UDP.
  virtual void attach_viewer(TestClient& /*viewer*/) {}
  virtual void send_message(const TestClient& client, ByteView message) { deliver_datagram(client.endpoint, message); }
  virtual void exchange_packets() {}
  [[nodiscard]] virtual const std::vector<SentBurst>& get_wire_output() const { return sent; }

 private:
  static constexpr int kJobPacketCount = 22;

  absl::flat_hash_map<Endpoint, ConnectionId> welcome_ids_;
};

}  // namespace braidcast
