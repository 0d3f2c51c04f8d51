#include "replicate/holder_monitor.h"

#include <gmock/gmock.h>

#include "support/control_output.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SegmentNumber kSegment = 20;

MemberRecord make_member(int index, double cap_mbps = 100, const PublisherKey& key = sample::kPublisherKey) {
  MemberRecord member{Endpoint::from_ipv4(index, 1), DataRate::from_mbps(cap_mbps)};
  sign_record(member, derive_signer(key));
  return member;
}

// Member 0 of a pool of ten, which holds one segment.
class HolderMonitorTest : public testing::Test {
 protected:
  HolderMonitorTest() {
    for (int index = 0; index < 10; ++index) members_.add_provisional_member({}, make_member(index));
    monitor_.set_own_endpoint(make_member(0).endpoint);
    const Segment segment = sample::seal_segment(sample::generate_media(1), {kSegment, 10});
    store_.add_part({}, segment.parts[0]);
    store_.add_commit({}, segment.commit, std::nullopt);
  }

  // Answers the probes to the peers in `holds_segment_`, and returns those of the last 200 ms by recipient.
  std::map<Endpoint, Inventory> answer_probes(Duration duration = 1s) {
    std::map<Endpoint, Inventory> probes;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      if (now_ >= monitor_.get_next_timeout()) monitor_.process_timeouts(now_);
      for (const auto& [endpoint, probe] : output_.take_messages<Inventory>()) {
        if (now_ > end_time - 200ms) probes[endpoint] = probe;
        if (!holds_segment_.contains(endpoint)) continue;
        Inventory reply{endpoint, probe.sender, Inventory::Kind::kReply, false, {now_}, probe.cookie};
        if (holds_segment_.at(endpoint)) reply.segments.append_segment(kSegment);
        deliver_inventory(last_replies_[endpoint] = reply);
      }
      if (send_forgeries_) send_forgeries_();
    }
    return probes;
  }

  template <typename Message>
  static std::size_t get_encoded_size(const Message& message) {
    MessageBuffer buffer;
    return encode_message(message, {}, buffer).size();
  }

  InventoryResult deliver_inventory(const Inventory& inventory) {
    return monitor_.receive_inventory(now_, inventory, get_encoded_size(inventory));
  }

  void receive_probe(int sender_index, TimePoint issue_time, std::uint16_t clock_id = 0) {
    const Inventory probe{.sender = make_member(sender_index).endpoint,
                          .recipient = make_member(0).endpoint,
                          .cookie = {issue_time},
                          .clock_id = clock_id};
    monitor_.receive_inventory(now_, probe, 300);
  }

  TimePoint now_{2s};
  std::map<Endpoint, Inventory> last_replies_;
  std::function<void()> send_forgeries_;
  std::map<Endpoint, bool> holds_segment_;
  ControlOutput output_;
  ReplicaStore store_{output_};
  MemberTable members_{Verifier(derive_signer(sample::kPublisherKey).get_public_key())};
  HolderMonitor monitor_{{}, DataRate::from_mbps(100), {}, store_, members_, output_};
};

TEST_F(HolderMonitorTest, ProbesOnlyTwoHoldersOfAHealthyPool) {
  for (int index = 1; index < 10; ++index) holds_segment_[make_member(index).endpoint] = true;
  const auto probes = answer_probes();
  EXPECT_EQ(probes.size(), 2);
  for (const auto& [endpoint, probe] : probes) EXPECT_TRUE(probe.under_replicated_segments.is_empty());
}

TEST_F(HolderMonitorTest, RequestsReplicationFromThePeersThatAnswerWhenAHolderFails) {
  holds_segment_ = {{make_member(1).endpoint, true}, {make_member(2).endpoint, true}};
  answer_probes();
  holds_segment_ = {{make_member(1).endpoint, true}, {make_member(7).endpoint, false}};
  const Inventory replication_request = answer_probes().at(make_member(7).endpoint);
  EXPECT_THAT(replication_request.under_replicated_segments.list_segments(), ElementsAre(kSegment));
  EXPECT_THAT(std::span(replication_request.members).first(replication_request.group_size),
              ElementsAre(make_member(7)));
}

TEST_F(HolderMonitorTest, DetectsAFailedHolderWithinOneProbeIntervalAndItsRetries) {
  for (Duration phase = 0ms; phase < 100ms; phase += 20ms) {
    holds_segment_ = {{make_member(1).endpoint, true}, {make_member(2).endpoint, true}};
    answer_probes(1s + phase);
    holds_segment_.erase(make_member(2).endpoint);
    const auto is_replication_request = [](const auto& entry) {
      return !entry.second.under_replicated_segments.is_empty();
    };
    EXPECT_TRUE(std::ranges::none_of(answer_probes(150ms), is_replication_request)) << phase.count();
    EXPECT_TRUE(std::ranges::any_of(answer_probes(130ms), is_replication_request)) << phase.count();
  }
}

TEST_F(HolderMonitorTest, ReplacesAMemberOfTheGroupOnlyWithAMuchLargerSeeder) {
  for (int index = 1; index <= 5; ++index) holds_segment_[make_member(index).endpoint] = false;
  answer_probes();
  for (const auto& [index, cap_mbps, expected_count] : {std::tuple{20, 150, 0}, std::tuple{21, 250, 1}}) {
    const MemberRecord member = make_member(index, cap_mbps);
    members_.add_provisional_member(now_, member);
    holds_segment_[member.endpoint] = false;
    const Inventory replication_request = answer_probes().at(member.endpoint);
    EXPECT_EQ(std::ranges::count(std::span(replication_request.members).first(replication_request.group_size), member),
              expected_count);
  }
}

TEST_F(HolderMonitorTest, OrdersSimilarReplicationRequestsByTheirHolders) {
  for (const int index : {1, 2}) {
    Inventory replication_request{.sender = make_member(index).endpoint, .recipient = make_member(0).endpoint};
    replication_request.under_replicated_segments = SegmentSet::from_range(100, 30 - index);
    deliver_inventory(replication_request);
    replication_request.echo = output_.take_messages<Inventory>().back().second.cookie;
    deliver_inventory(replication_request);
  }
  EXPECT_EQ(monitor_.find_replication_requests(now_).at(0)->holder, make_member(2).endpoint);
}

TEST_F(HolderMonitorTest, DoesNotCountAReplayedReply) {
  holds_segment_ = {{make_member(1).endpoint, true}, {make_member(2).endpoint, true}};
  ASSERT_TRUE(answer_probes().at(make_member(1).endpoint).under_replicated_segments.is_empty());
  holds_segment_.erase(make_member(2).endpoint);
  send_forgeries_ = [&] { deliver_inventory(last_replies_.at(make_member(2).endpoint)); };
  for (int second = 0; second < 3; ++second) {
    EXPECT_FALSE(answer_probes().at(make_member(1).endpoint).under_replicated_segments.is_empty()) << second;
  }
}

TEST_F(HolderMonitorTest, ChallengesOnlySomeCopiesOfAReplayedProbe) {
  const Inventory probe{make_member(1).endpoint, make_member(0).endpoint, Inventory::Kind::kProbe};
  for (int index = 0; index < 10'000; ++index) monitor_.receive_inventory(now_, probe, 300);
  EXPECT_THAT(output_.take_messages<Inventory>().size(), testing::AllOf(testing::Ge(128), testing::Lt(200)));
}

TEST_F(HolderMonitorTest, ReplayedProbesDoNotDisplaceChallengesOfNewOnes) {
  for (int index = 0; index < 10'000; ++index) receive_probe(1, TimePoint{1s * (index % 10)});
  output_.take_messages<Inventory>();
  receive_probe(1, TimePoint{10s});
  receive_probe(2, TimePoint{1s});
  EXPECT_EQ(output_.take_messages<Inventory>().size(), 2);
}

TEST_F(HolderMonitorTest, ReplayedProbesDoNotDisplaceTheChallengeOfARebootedPeer) {
  for (int index = 0; index < 10'000; ++index) receive_probe(1, TimePoint{1h});
  output_.take_messages<Inventory>();
  receive_probe(1, TimePoint{20s}, /*clock_id=*/7);
  EXPECT_EQ(output_.take_messages<Inventory>().size(), 1);
}

// A probe without a sender field takes the name of its source address.
TEST_F(HolderMonitorTest, ProbesReplayedInAPeersNameDoNotDisplaceItsChallenge) {
  for (int index = 0; index < 10'000; ++index) receive_probe(1, TimePoint{1h}, /*clock_id=*/2);
  output_.take_messages<Inventory>();
  receive_probe(1, TimePoint{20s});
  EXPECT_EQ(output_.take_messages<Inventory>().size(), 1);
}

TEST_F(HolderMonitorTest, ProbesCarryTheClockIdOfTheirProcess) {
  const std::uint16_t clock_id = answer_probes().at(make_member(1).endpoint).clock_id;
  EXPECT_EQ(clock_id, InventoryValidator(Secret{}).get_clock_id());
  EXPECT_NE(clock_id, InventoryValidator(Secret{1}).get_clock_id());
}

TEST(InventoryValidatorTest, RejectsTheFirstEchoOfAnExpiredCookie) {
  InventoryValidator validator(Secret{});
  const Endpoint sender = make_member(1).endpoint;
  const Inventory reply{.sender = sender, .echo = validator.issue_cookie(TimePoint{1s}, sender)};
  EXPECT_FALSE(validator.accept_inventory(TimePoint{3s}, reply, 2s));
  EXPECT_TRUE(validator.accept_inventory(TimePoint{3s}, reply, 2001ms));
}

TEST_F(HolderMonitorTest, DoesNotCountAReplyInAnotherMembersName) {
  holds_segment_ = {{make_member(1).endpoint, true}};
  send_forgeries_ = [&] {
    for (auto [endpoint, reply] : last_replies_) {
      reply.sender = make_member(2).endpoint;
      reply.cookie.issue_time = now_;
      deliver_inventory(reply);
    }
  };
  EXPECT_FALSE(answer_probes().at(make_member(1).endpoint).under_replicated_segments.is_empty());
}

TEST_F(HolderMonitorTest, DoesNotAnswerAProbeForAnotherMember) {
  deliver_inventory({.sender = make_member(1).endpoint, .recipient = make_member(2).endpoint});
  EXPECT_THAT(output_.take_messages<Inventory>(), IsEmpty());
}

TEST_F(HolderMonitorTest, FollowsAReplicationRequestOnlyAfterItsSenderHasAnsweredAChallenge) {
  Inventory replication_request{.sender = make_member(1).endpoint, .recipient = make_member(0).endpoint};
  replication_request.under_replicated_segments.append_segment(kSegment + 1);
  EXPECT_EQ(deliver_inventory(replication_request), InventoryResult::kUnverifiedReplicationRequest);
  EXPECT_THAT(monitor_.find_replication_requests(now_), IsEmpty());
  replication_request.echo = output_.take_messages<Inventory>().at(0).second.cookie;
  EXPECT_EQ(deliver_inventory(replication_request), InventoryResult::kReplicationRequest);
  EXPECT_EQ(monitor_.find_replication_requests(now_).size(), 1);
}

TEST_F(HolderMonitorTest, AnswersAnUnvalidatedProbeWithAtMostThreeTimesItsSize) {
  for (int index = 1; index < 8; ++index) holds_segment_[make_member(index).endpoint] = false;
  answer_probes();
  for (int index = 0; index < 6; ++index) {
    const Inventory probe{.sender = make_member(1).endpoint,
                          .recipient = make_member(0).endpoint,
                          .under_replicated_segments = SegmentSet::from_range(sample::kEpoch, index % 2),
                          .members = std::vector(index / 2, make_member(1))};
    const bool sends_hello = deliver_inventory(probe) == InventoryResult::kUnverifiedReplicationRequest;
    EXPECT_EQ(sends_hello, index % 2 == 1);
    const auto answers = output_.take_messages<Inventory>();
    ASSERT_EQ(answers.size(), 1);
    EXPECT_LE(get_encoded_size(answers[0].second) + (sends_hello ? get_encoded_size(Hello{}) : 0),
              3 * get_encoded_size(probe));
  }
}

TEST_F(HolderMonitorTest, IgnoresAnAddressThatThePublisherDidNotSign) {
  const MemberRecord forged_member = make_member(50, 100, PublisherKey{{9}});
  Inventory replication_request{
      .sender = forged_member.endpoint, .recipient = make_member(0).endpoint, .members = {forged_member}};
  replication_request.under_replicated_segments.append_segment(kSegment + 1);
  deliver_inventory(replication_request);
  EXPECT_THAT(output_.take_messages<Inventory>(), IsEmpty());
  EXPECT_THAT(monitor_.find_replication_requests(now_), IsEmpty());
}

}  // namespace
}  // namespace braidcast
