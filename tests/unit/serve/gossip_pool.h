#pragma once

#include <deque>
#include <numeric>

#include "serve/revocation_exchange.h"

namespace braidcast {

inline constexpr PublisherKey kGossipKey{{1}};

inline Revocation make_revocation(std::uint64_t first_id, int count = 1) {
  static const IssuerKey key = derive_issuer_key(kGossipKey);
  std::vector<std::uint64_t> token_ids(count);
  std::iota(token_ids.begin(), token_ids.end(), first_id);
  return sign_revocation(key, token_ids);
}

struct MemoryStorage : RevocationStorage {
  std::vector<RevocationPointer> load_revocations() override { return revocations; }
  void save_revocation(RevocationPointer revocation) override { revocations.push_back(revocation); }
  std::uint64_t request_sync() override { return ++sync_number; }
  [[nodiscard]] std::uint64_t get_finished_sync() const override { return is_writable ? sync_number : 0; }

  std::vector<RevocationPointer> revocations;
  std::uint64_t sync_number = 0;
  bool is_writable = true;
};

// Servers that know each other, or in a large pool a random sample, on links that lose 10% of the datagrams. A server's
// port is its index, and server 0 is the publisher.
class GossipPool {
 public:
  static constexpr Duration kStep = 100ms;  // Also the one-way delay.

  struct Message {
    Endpoint source;
    Endpoint destination;
    Bytes payload;
  };
  struct Peer {
    MemoryStorage storage;
    std::unique_ptr<RevocationExchange> exchange;  // Null while it is stopped.
    std::vector<MemberRecord> members;
  };

  GossipPool(int server_count, std::uint64_t seed) : peers(server_count), random_(seed) {
    for (int index = 0; index < server_count; ++index) {
      const bool is_large = server_count > kDirectoryBucketCount;
      for (int port = 1; index > 0 && port < server_count && port <= kDirectoryBucketCount; ++port)
        peers[index].members.emplace_back().endpoint.port = is_large ? 1 + random_.draw_index(server_count - 1) : port;
      start_server(index, {});
    }
  }

  void start_server(int index, std::vector<RevocationPointer> revocations, bool has_storage = true) {
    peers[index].storage.revocations = std::move(revocations);
    peers[index].exchange = std::make_unique<RevocationExchange>(
        key_, upload_cap, has_storage ? &peers[index].storage : nullptr,
        derive_secret({}, std::to_string(random_.draw_bits())),
        [this, index](TimePoint, const Endpoint& destination, ByteView payload) {
          messages.push_back({get_endpoint(index), destination, {payload.begin(), payload.end()}});
        });
  }

  static Endpoint get_endpoint(int index) { return {.port = static_cast<std::uint16_t>(index)}; }
  [[nodiscard]] std::uint32_t get_count(int index) const {
    return peers[index].exchange->get_log().get_summary().count;
  }

  void send_message(const Endpoint& source, const Endpoint& destination, const RevocationMessage& message) {
    MessageBuffer buffer;
    const ByteView payload = encode_message(message, RevocationKeys(key_).select_key(message), buffer);
    messages.push_back({source, destination, {payload.begin(), payload.end()}});
  }

  // Returns the elapsed time.
  Duration run_until(const std::function<bool()>& is_done, Duration timeout = 60s) {
    const TimePoint start_time = now;
    while (!is_done() && now - start_time < timeout) run_step();
    return now - start_time;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  // Returns the time until every running server has `count` revocations.
  Duration measure_convergence(std::uint32_t count) {
    return run_until([&] {
      return std::ranges::all_of(peers, [&](const Peer& peer) {
        return !peer.exchange || peer.exchange->get_log().get_summary().count >= count;
      });
    });
  }

  std::deque<Peer> peers;
  std::vector<Message> messages;
  // Gets the messages for ports without a running server.
  std::function<void(const Message&)> handle_other_message = [](const Message&) {};
  std::function<bool(const Message&)> is_blocked = [](const Message&) { return false; };
  TimePoint now;
  DataRate upload_cap = DataRate::from_mbps(100);  // For start_server.

 private:
  void run_step() {
    now += kStep;
    for (const Message& message : std::exchange(messages, {})) {
      if (random_.draw_bernoulli(0.1) || is_blocked(message)) continue;
      if (const std::size_t port = message.destination.port; port < peers.size() && peers[port].exchange) {
        peers[port].exchange->receive_datagram(now, {message.source, message.payload});
      } else {
        handle_other_message(message);
      }
    }
    const Endpoint publisher = get_endpoint(0);
    for (const Peer& peer : peers) {
      if (peer.exchange)
        peer.exchange->send_due_messages(now, peer.members, {&publisher, peer.members.empty() ? 0U : 1U});
    }
  }

  SeederKey key_ = derive_seeder_key(kGossipKey);
  Random random_;
};

}  // namespace braidcast
