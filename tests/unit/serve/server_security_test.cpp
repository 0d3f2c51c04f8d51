#include <malloc.h>

#include "server_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;
using ServerSecurityTest = ServerFixture;

// Under a sanitizer, which replaces malloc, this is constant.
std::int64_t get_allocated_size() { return static_cast<std::int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd); }

TEST_F(ServerSecurityTest, SendsAtMostThreeTimesTheHelloAndKeepsNoState) {
  content.members = std::make_shared<std::vector<MemberRecord>>(30, MemberRecord{.upload_cap = {1e6}});
  add_commit();
  for (std::uint8_t member_count = 0; member_count <= kMaxWelcomeMemberCount; ++member_count) {
    TestClient client = make_client();
    const Welcome welcome = perform_handshake(client, member_count);
    advance_time(1s);
    EXPECT_THAT(welcome.members, SizeIs(member_count));
    EXPECT_EQ(welcome.newest_commit, segment.commit);
    EXPECT_EQ(welcome.connection_id & 0xFF, client.nonce & 0xFF);
    ASSERT_THAT(get_bursts(client), SizeIs(1));
    EXPECT_LE(sent.back().message.size(), 3 * encode_hello(client, member_count).size());
    EXPECT_TRUE(verify_mac(sent.back().message, derive_handshake_key(derive_client_credential(client))));
  }
  EXPECT_EQ(server.get_statistics().viewer_count, 0);
  EXPECT_EQ(server.get_next_timeout(), kNever);
}

TEST_F(ServerSecurityTest, SendsNoMediaToAnAddressThatDidNotReceiveTheWelcome) {
  add_all_parts();
  TestClient client = make_client();
  client.desired_rate = DataRate::from_mbps(1);
  perform_handshake(client);
  client.endpoint.port = 9999;
  const Bytes request = encode_request(client, {.jobs = {client.make_job(0, 0xFF)}});
  deliver_datagram(client.endpoint, request);
  advance_time(1s);
  ASSERT_THAT(get_bursts(client), SizeIs(1));
  EXPECT_THAT(get_messages<Reset>(client), SizeIs(1));
  EXPECT_LE(sent.back().message.size(), request.size());
}

TEST_F(ServerSecurityTest, AcceptsWelcomeForItsLifetimeOnly) {
  for (const auto& [delay, expected_count] : {std::pair{kWelcomeLifetime, 1}, {2 * kWelcomeLifetime, 0}}) {
    TestClient client = make_client();
    perform_handshake(client);
    advance_time(delay);
    send_request(client);
    EXPECT_EQ(server.get_statistics().viewer_count, expected_count);
  }
}

TEST_F(ServerSecurityTest, RefusesWrongCredentialExpiredTokenAndUnknownVersion) {
  const TestClient forged = make_client(kSeederClaims);
  MessageBuffer buffer;
  const MessageKey viewer_key = derive_handshake_key(derive_client_credential(make_client()));
  deliver_datagram(forged.endpoint, encode_message(Hello{forged.nonce, forged.claims}, viewer_key, buffer));
  const TestClient expired = make_client({.expiry_unix_s = 100});
  deliver_datagram(expired.endpoint, encode_hello(expired));
  const TestClient future = make_client();
  deliver_datagram(future.endpoint,
                   encode_message(Hello{.version = kProtocolVersion + 1, .refusal_token = 77}, viewer_key, buffer));

  EXPECT_THAT(sent, SizeIs(3));
  for (const auto& [client, reason] : {std::pair{forged, Refusal::Reason::kWrongCredential},
                                       {expired, Refusal::Reason::kExpiredToken},
                                       {future, Refusal::Reason::kUnsupportedVersion}}) {
    const bool has_nonce = reason != Refusal::Reason::kUnsupportedVersion;
    EXPECT_THAT(get_messages<Refusal>(client),
                ElementsAre(testing::FieldsAre(has_nonce ? client.nonce : 0, reason, kDefaultStream, has_nonce ? 0 : 77,
                                               kProtocolVersion)));
  }
}

TEST(PublisherServerTest, RefusesViewers) {
  ServerHarness harness(1000, false);
  const TestClient viewer = harness.make_client();
  harness.deliver_datagram(viewer.endpoint, ServerHarness::encode_hello(viewer));
  EXPECT_THAT(harness.get_messages<Refusal>(viewer), ElementsAre(Field(&Refusal::reason, Refusal::Reason::kWrongRole)));
}

TEST_F(ServerSecurityTest, RejectsOpeningWithOtherClaimsThanItsHello) {
  TestClient client = make_client();
  perform_handshake(client);
  client.claims = kSeederClaims;
  send_request(client);
  EXPECT_EQ(server.get_statistics().opened_connection_count, 0);
}

TEST_F(ServerSecurityTest, TokenExpiryEndsOpenConnection) {
  add_all_parts();
  TestClient client = connect_client(1, {.expiry_unix_s = 101});
  send_request(client, {.jobs = {client.make_job(0, 0b1, 900ms), client.make_job(0, 0b110, 1100ms)}});
  advance_time(1500ms);
  send_request(client);
  deliver_datagram(client.endpoint, encode_hello(client));
  EXPECT_EQ(count_packets(client), 1);
  EXPECT_THAT(get_messages<Reset>(client), SizeIs(1));
  EXPECT_THAT(get_messages<Refusal>(client), ElementsAre(Field(&Refusal::reason, Refusal::Reason::kExpiredToken)));
}

TEST_F(ServerSecurityTest, ViewerWithTheSameTokenCannotActOnAnotherConnection) {
  add_all_parts();
  TestClient victim = connect_client();
  TestClient other = connect_client();
  other.id = victim.id;
  for (const Endpoint& source : {other.endpoint, victim.endpoint}) {
    deliver_datagram(source, encode_request(other, {.jobs = {other.make_job(0, 0xFF)}}));
    deliver_datagram(source, encode_request(other, {.is_closing = true}));
  }
  advance_time(100ms);
  EXPECT_THAT(sent, IsEmpty());
  EXPECT_EQ(request_status(victim).committed_rate, victim.desired_rate);
}

TEST_F(ServerSecurityTest, IgnoresReplayedRequestsAlsoAfterClose) {
  add_all_parts();
  TestClient client = make_client();
  client.desired_rate = DataRate::from_mbps(1);
  perform_handshake(client);
  const Bytes opening = encode_request(client, {.jobs = {client.make_job(0, 0xFF)}});
  for (int second = 0; second < 70; ++second) {
    deliver_datagram(client.endpoint, opening);
    advance_time(1s);
    if (second == 1) send_request(client, {.is_closing = true});
    ASSERT_EQ(server.get_statistics().viewer_count, second == 0 ? 1 : 0);
  }
  EXPECT_EQ(count_packets(client), 8);
  EXPECT_THAT(get_messages<Status>(client), SizeIs(1));
}

TEST_F(ServerSecurityTest, MovesConnectionOnlyAfterChallenge) {
  add_all_parts();
  TestClient client = connect_client();
  client.endpoint.port = 9999;
  const Job job = client.make_job(0, 0xFF);
  send_request(client, {.jobs = {job}});
  advance_time(100ms);
  ASSERT_THAT(get_messages<Challenge>(client), SizeIs(1));
  EXPECT_TRUE(verify_mac(sent.back().message, client.key));
  const std::uint64_t token = get_messages<Challenge>(client)[0].address_token;

  client.endpoint.port = 9998;
  send_request(client, {.address_token = token, .jobs = {job}});
  advance_time(100ms);
  EXPECT_THAT(sent, testing::Each(Field(&SentBurst::packet_count, 0)));

  client.endpoint.port = 9999;
  send_request(client, {.address_token = token, .jobs = {job}});
  advance_time();
  EXPECT_EQ(count_packets(client), 8);
}

TEST_F(ServerSecurityTest, ExpiresIdleConnectionAndFreesItsGrant) {
  TestClient client = connect_client();
  advance_time(kConnectionIdleTimeout - 1ms);
  EXPECT_EQ(server.get_statistics().committed_rate, client.desired_rate);
  advance_time(1ms);
  EXPECT_EQ(server.get_statistics().committed_rate, DataRate{});
  send_request(client);
  EXPECT_THAT(get_messages<Reset>(client), ElementsAre(Field(&Reset::connection_id, client.id)));
}

TEST_F(ServerSecurityTest, JunkNeitherGrowsMemoryNorDelaysViewers) {
  add_all_parts();
  TestClient viewer = connect_client();
  TestClient stranger = make_client();
  const std::array templates{encode_hello(stranger), encode_request(stranger), encode_request(viewer)};
  Random random(5);
  sent.reserve(1000);
  const std::int64_t initial_size = get_allocated_size();
  for (int round = 0; round < 200; ++round) {
    sent.clear();
    for (int index = 0; index < 500; ++index) {
      Bytes junk = templates.at(random.draw_index(templates.size()));
      junk[random.draw_index(junk.size())] ^= 1 + random.draw_index(255);
      if (index % 4 == 0) junk.resize(random.draw_index(200));
      deliver_datagram(Endpoint::from_ipv4(0xC6336400 + round, index), junk);
    }
    send_request(viewer, {.jobs = {viewer.make_job(0, 0b11)}});
    advance_time();
    ASSERT_EQ(count_packets(viewer), 2);
    advance_time(20ms);
  }
  sent.clear();
  EXPECT_EQ(server.get_statistics().opened_connection_count, 1);
  EXPECT_LT(get_allocated_size() - initial_size, 32'000);
}

TEST(ServerMemoryTest, ConnectionWithFullJobListTakesUnderFourKibibytes) {
  constexpr int kConnectionCount = 2100;  // Just past a doubling of the containers.
  ServerHarness harness(20'000);
  const std::int64_t initial_size = get_allocated_size();
  for (int index = 0; index < kConnectionCount; ++index) {
    TestClient client = harness.connect_client();
    for (int round = 0; round < 3; ++round) {
      Request request;
      while (request.jobs.size() < kMaxRequestJobCount) request.jobs.push_back(client.make_job(0, 1));
      harness.send_request(client, request);
    }
  }
  EXPECT_EQ(harness.server.get_statistics().viewer_count, kConnectionCount);
  EXPECT_LT((get_allocated_size() - initial_size) / kConnectionCount, 4096);
}

}  // namespace
}  // namespace braidcast
