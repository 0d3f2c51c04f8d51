// Drives a Server in virtual time, with scripted clients, and records all that it sends.
#pragma once

#include <gmock/gmock.h>

#include <bit>

#include "serve/server.h"

namespace braidcast {

inline constexpr SegmentNumber kSegment = 1000;
inline constexpr Claims kSeederClaims{.role = Claims::Role::kSeeder};
inline const PublisherKey kPublisherKey{Secret{1}};

// Two full parts and a last one of 10 packets.
inline Segment make_segment(SegmentNumber number, std::size_t size = 2 * kPartMediaSize + 9 * kPacketMediaSize) {
  const Signer signer = derive_signer(kPublisherKey);
  Segment segment{.commit = {.descriptor = {number, 1, 0, StreamTime{1s * number}},
                             .media_size = static_cast<std::uint32_t>(size)}};
  SegmentSealer sealer(segment.commit.descriptor, {}, derive_content_secret(kPublisherKey), signer);
  segment.parts = sealer.append_media(Bytes(size));
  segment.parts.push_back(sealer.seal_last_part());
  return segment;
}

struct SentBurst {
  TimePoint time;
  Endpoint destination;
  std::vector<PacketSelection> selections;
  Bytes message;
  int packet_count = 0;
  DataSize size;
};

struct TestClient {
  Endpoint endpoint;
  Claims claims;
  std::uint64_t nonce = 0;
  ConnectionId id = 0;
  MessageKey key{};
  DataRate desired_rate;
  std::uint32_t sequence = 0;
  JobId next_job_id = 0;

  Job make_job(int part_index, PacketMask packets, Duration send_delay = {}, Duration deadline_delay = 2s) {
    return {next_job_id++, kSegment, static_cast<std::uint8_t>(part_index), packets, send_delay, deadline_delay};
  }
};

inline DataRate compute_peak_rate(const std::vector<SentBurst>& bursts, Duration window = 1s) {
  DataSize total;
  DataSize peak;
  auto first = bursts.begin();
  for (const SentBurst& burst : bursts) {
    for (; first->time < burst.time - window; ++first) total -= first->size;
    peak = std::max(peak, total += burst.size);
  }
  return peak / window;
}

inline DataSize sum_sizes(const std::vector<SentBurst>& bursts) {
  DataSize total;
  for (const SentBurst& burst : bursts) total += burst.size;
  return total;
}

class ServerHarness : public NodeOutput {
 public:
  explicit ServerHarness(double cap_mbps = 1000, bool accepts_viewers = true)
      : server({derive_seeder_key(kPublisherKey), Secret{2}, DataRate::from_mbps(cap_mbps), accepts_viewers}, *this) {}

  void send_burst(const Burst& burst) override {
    SentBurst& entry = sent.emplace_back(SentBurst{now,
                                                   burst.destination,
                                                   {burst.selections.begin(), burst.selections.end()},
                                                   {burst.message.begin(), burst.message.end()}});
    for (const PacketSelection& selection : burst.selections) entry.packet_count += std::popcount(selection.packets);
    const DataSize header_size = burst.destination.get_header_size();
    entry.size = (DataSize{kPacketSize} + header_size) * entry.packet_count;
    if (!burst.message.empty()) entry.size += DataSize{std::ssize(burst.message)} + header_size;
  }
  void emit_event(Event /*event*/) override {}

  void publish_content() { server.set_content(now, std::make_shared<ServerContent>(content)); }
  void add_part(int part_index) {
    content.window.add_part(segment.parts.at(part_index));
    publish_content();
  }
  void add_all_parts() {
    for (int index = 0; index < std::ssize(segment.parts); ++index) add_part(index);
  }
  void add_commit() {
    content.window.add_commit(segment.commit);
    publish_content();
  }

  // Calls the server at its timeouts, but at least `timer_granularity` apart.
  void advance_time(Duration duration = {}) {
    const TimePoint end = now + duration;
    for (TimePoint time; (time = std::max({now, server.get_next_timeout(), next_call_time_})) <= end;) {
      now = time;
      server.process_timeouts(now);
      ASSERT_GT(server.get_next_timeout(), now);
      // As NodeHost does, it continues interrupted work at once.
      next_call_time_ = server.get_next_timeout() == now + 1us ? now : now + timer_granularity;
    }
    now = end;
  }

  void deliver_datagram(const Endpoint& source, ByteView payload) { server.receive_datagram(now, {source, payload}); }

  TestClient make_client(const Claims& claims = {}) {
    ++client_count_;
    return {Endpoint::from_ipv4(client_address, client_count_), claims, 0x123456789ULL * client_count_};
  }
  static Credential derive_client_credential(const TestClient& client) {
    return derive_credential(derive_seeder_key(kPublisherKey), client.claims);
  }
  static Bytes encode_hello(const TestClient& client, std::uint8_t member_count = 0) {
    MessageBuffer buffer;
    const ByteView hello = encode_message(Hello{client.nonce, client.claims, member_count},
                                          derive_handshake_key(derive_client_credential(client)), buffer);
    return {hello.begin(), hello.end()};
  }
  Welcome perform_handshake(TestClient& client, std::uint8_t member_count = 0) {
    deliver_datagram(client.endpoint, encode_hello(client, member_count));
    while (get_messages<Welcome>(client).empty()) advance_time(1ms);
    Welcome welcome = get_messages<Welcome>(client).back();
    client.id = welcome.connection_id;
    client.key = derive_connection_key(derive_client_credential(client), client.nonce, client.id);
    return welcome;
  }
  // Clears `sent`. The Status that answered the opening is left in `opening_status`.
  TestClient connect_client(double desired_mbps = 1, const Claims& claims = {}, Request opening = {}) {
    TestClient client = make_client(claims);
    client.desired_rate = DataRate::from_mbps(desired_mbps);
    perform_handshake(client);
    send_request(client, std::move(opening));
    for (advance_time(); get_messages<Status>(client).empty();) advance_time(1ms);
    opening_status = get_messages<Status>(client).back();
    sent.clear();
    return client;
  }

  // Fills in the connection's fields.
  static Bytes encode_request(TestClient& client, Request request = {}) {
    request.connection_id = client.id;
    request.sequence = ++client.sequence;
    request.desired_rate = client.desired_rate;
    if (request.sequence == 1) request.opening = {client.nonce, client.claims};
    MessageBuffer buffer;
    const ByteView message = encode_message(request, client.key, buffer);
    return {message.begin(), message.end()};
  }
  void send_request(TestClient& client, Request request = {}) {
    deliver_datagram(client.endpoint, encode_request(client, std::move(request)));
  }
  Status request_status(TestClient& client, Request request = {}) {
    request.needs_status = true;
    send_request(client, std::move(request));
    advance_time(10ms);
    const std::vector<Status> statuses = get_messages<Status>(client);
    EXPECT_EQ(statuses.at(statuses.size() - 1).request_sequence, client.sequence);
    return statuses.back();
  }

  [[nodiscard]] std::vector<SentBurst> get_bursts(const TestClient& client) const {
    std::vector<SentBurst> bursts;
    std::copy_if(sent.begin(), sent.end(), std::back_inserter(bursts),
                 [&](const SentBurst& burst) { return burst.destination == client.endpoint; });
    return bursts;
  }
  [[nodiscard]] int count_packets(const TestClient& client) const {
    int count = 0;
    for (const SentBurst& burst : get_bursts(client)) count += burst.packet_count;
    return count;
  }
  template <typename Message>
  [[nodiscard]] std::vector<Message> get_messages(const TestClient& client) const {
    std::vector<Message> messages;
    for (const SentBurst& burst : get_bursts(client)) {
      if (auto message = decode_message<Message>(burst.message)) messages.push_back(std::move(*message));
    }
    return messages;
  }

  TimePoint now{100s};  // Equal to the Unix time.
  Duration timer_granularity{};
  std::uint32_t client_address = 0xC0000201;  // Of later clients.
  Segment segment = make_segment(kSegment);
  ServerContent content;
  std::vector<SentBurst> sent;
  Status opening_status;
  Server server;

 private:
  TimePoint next_call_time_ = kDistantPast;
  std::uint16_t client_count_ = 0;
};

// Asks for `rate` during the next `interval`.
inline void request_rate(ServerHarness& harness, TestClient& client, DataRate rate, Duration interval,
                         Duration deadline, JobPriority priority = JobPriority::kLive) {
  constexpr int kJobSize = kMaxBurstPacketCount / 2;
  Request request;
  for (int count = static_cast<int>(rate * interval / kMaxIpPacketSize); count > 0; count -= kJobSize) {
    request.jobs.push_back(client.make_job(0, make_prefix_mask(std::min(count, kJobSize)), {}, deadline));
    request.jobs.back().priority = priority;
  }
  harness.send_request(client, request);
}

class ServerFixture : public ServerHarness, public testing::Test {};

}  // namespace braidcast
