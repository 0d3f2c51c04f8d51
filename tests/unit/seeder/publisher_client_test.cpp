#include "seeder/publisher_client.h"

#include <gmock/gmock.h>

#include "support/control_output.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

constexpr Endpoint kPublisher = Endpoint::from_ipv4(1, 7000);
constexpr Endpoint kPeer = Endpoint::from_ipv4(2, 7000);

// A seeder of a large pool that the publisher does not feed.
class UnfedClientTest : public testing::Test {
 protected:
  UnfedClientTest() {
    MemberRecord peer{kPeer, DataRate::from_mbps(100)};
    sign_record(peer, signer_);
    members_.apply_update(now_, {{1, 1}, {{0, peer}}});
    answer_heartbeat(sample::kEpoch);
  }

  void answer_heartbeat(SegmentNumber epoch) {
    client_.report_state(now_);
    const Heartbeat heartbeat = output_.take_messages<Heartbeat>().back().second;
    client_.receive_reply(now_, kPublisher,
                          {.session_id = heartbeat.session_id,
                           .sequence = heartbeat.sequence,
                           .send_time = heartbeat.send_time,
                           .is_registered = true,
                           .heartbeat_interval = kSlowHeartbeatInterval,
                           .clock = {epoch}});
    output_.take_messages<Relay>();
  }

  // Returns whether the client forwards a peer's heartbeat after `delay`.
  bool try_forwarding(Duration delay) {
    client_.receive_relay(now_ += delay, kPeer, {.message = {1}});
    return !output_.take_messages<Relay>().empty();
  }

  // Returns whether the client sends its own heartbeat through a peer within `duration`.
  bool wait_for_relay(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) client_.process_timeouts(now_);
    return std::ranges::any_of(output_.take_messages<Relay>(), [](const auto& sent) { return sent.first == kPeer; });
  }

  const Signer signer_ = derive_signer(sample::kPublisherKey);
  TimePoint now_{};
  StreamPosition position_{.epoch = sample::kEpoch};
  MemberTable members_{Verifier(signer_.get_public_key())};
  ControlOutput output_;
  PublisherClient client_{
      {.publishers = {kPublisher}, .upload_cap = DataRate::from_mbps(100)}, position_, members_, output_};
};

TEST_F(UnfedClientTest, ForwardsOnlyWhileThePublisherKeepsAnswering) {
  EXPECT_FALSE(try_forwarding(500ms));
  EXPECT_TRUE(try_forwarding(500ms));
  EXPECT_TRUE(try_forwarding(10ms));
  EXPECT_FALSE(try_forwarding(100ms));
  answer_heartbeat(sample::kEpoch);
  EXPECT_TRUE(try_forwarding(10ms));
}

TEST_F(UnfedClientTest, RelaysAfterThreeUnansweredHeartbeatsButNotBecauseThePublisherRestarted) {
  now_ += kSlowHeartbeatInterval;
  answer_heartbeat(0);
  client_.report_state(now_);
  EXPECT_FALSE(wait_for_relay(80ms));
  EXPECT_TRUE(wait_for_relay(20ms));
}

TEST_F(UnfedClientTest, AcknowledgesTheOldestSegmentOfALongBacklog) {
  for (SegmentNumber offset = 0; offset < 200; offset += 2) client_.acknowledge_segment(now_, sample::kEpoch + offset);
  client_.report_state(now_);
  EXPECT_TRUE(output_.take_messages<Heartbeat>().back().second.acknowledgements.has_segment(sample::kEpoch));
}

TEST_F(UnfedClientTest, UsesOneAddressOfAPublisherAtATime) {
  constexpr Endpoint kAlias = Endpoint::from_ipv4(3, 7000);
  client_.set_publishers(now_, {kPublisher, kAlias});
  // Returns the addresses that got heartbeats in the second of two seconds.
  const auto exchange_heartbeats = [&](const Endpoint& failed_address) {
    std::set<Endpoint> addresses;
    for (const TimePoint end_time = now_ + 2s; now_ < end_time; now_ += 1ms) {
      client_.process_timeouts(now_);
      for (const auto& [address, heartbeat] : output_.take_messages<Heartbeat>()) {
        if (now_ > end_time - 1s) addresses.insert(address);
        if (address == failed_address) continue;
        client_.receive_reply(now_, address,
                              {.session_id = heartbeat.session_id,
                               .sequence = heartbeat.sequence,
                               .send_time = heartbeat.send_time,
                               .is_registered = true,
                               .is_fed = true,
                               .heartbeat_interval = kFastHeartbeatInterval,
                               .clock = {sample::kEpoch},
                               .process_id = 7});
      }
    }
    return addresses;
  };
  EXPECT_THAT(exchange_heartbeats({}), testing::ElementsAre(kPublisher));
  exchange_heartbeats(kPublisher);
  EXPECT_EQ(client_.get_origin(now_), kAlias);
  EXPECT_THAT(exchange_heartbeats({}), testing::ElementsAre(kPublisher));
  EXPECT_EQ(client_.get_origin(now_), kPublisher);
}

TEST_F(UnfedClientTest, ContactsANewAddressWhileTheOldOneAnswers) {
  client_.set_publishers(now_, {kPeer});
  client_.process_timeouts(now_);
  EXPECT_THAT(output_.take_messages<Heartbeat>(), testing::Contains(testing::Key(kPeer)));
}

}  // namespace
}  // namespace braidcast
