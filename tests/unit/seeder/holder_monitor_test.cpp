#include "seeder/holder_monitor.h"

#include <gmock/gmock.h>

#include "seeder/backfill_planner.h"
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
  std::map<Endpoint, Inventory> run_for_a_second() {
    std::map<Endpoint, Inventory> probes;
    for (const TimePoint end_time = now_ + 1s; now_ < end_time; now_ += 1ms) {
      if (now_ >= monitor_.get_next_timeout()) monitor_.process_timeouts(now_);
      for (const auto& [endpoint, probe] : output_.take_messages<Inventory>()) {
        if (now_ > end_time - 200ms) probes[endpoint] = probe;
        if (!holds_segment_.contains(endpoint)) continue;
        Inventory reply{endpoint, probe.sender, true, false, now_, probe.send_time - echo_age_};
        if (holds_segment_.at(endpoint)) reply.segments.append_segment(kSegment);
        monitor_.receive_inventory(now_, reply);
      }
    }
    return probes;
  }

  TimePoint now_{2s};
  Duration echo_age_{};
  std::map<Endpoint, bool> holds_segment_;
  ControlOutput output_;
  ReplicaStore store_{output_};
  MemberTable members_{Verifier(derive_signer(sample::kPublisherKey).get_public_key())};
  HolderMonitor monitor_{{}, DataRate::from_mbps(100), 1, store_, members_, output_};
};

TEST_F(HolderMonitorTest, ProbesOnlyTwoHoldersOfAHealthyPool) {
  for (int index = 1; index < 10; ++index) holds_segment_[make_member(index).endpoint] = true;
  const auto probes = run_for_a_second();
  EXPECT_EQ(probes.size(), 2);
  for (const auto& [endpoint, probe] : probes) EXPECT_TRUE(probe.scarce_segments.is_empty());
}

TEST_F(HolderMonitorTest, InvitesThePeersThatAnswerWhenAHolderFails) {
  holds_segment_ = {{make_member(1).endpoint, true}, {make_member(2).endpoint, true}};
  run_for_a_second();
  holds_segment_ = {{make_member(1).endpoint, true}, {make_member(7).endpoint, false}};
  const Inventory invitation = run_for_a_second().at(make_member(7).endpoint);
  EXPECT_THAT(invitation.scarce_segments.list_segments(), ElementsAre(kSegment));
  EXPECT_THAT(std::span(invitation.members).first(invitation.group_size), ElementsAre(make_member(7)));
}

TEST_F(HolderMonitorTest, DoesNotCountAReplayedReply) {
  holds_segment_ = {{make_member(1).endpoint, true}, {make_member(2).endpoint, true}};
  echo_age_ = 1min;
  EXPECT_FALSE(run_for_a_second().at(make_member(1).endpoint).scarce_segments.is_empty());
}

TEST_F(HolderMonitorTest, IgnoresAnAddressThatThePublisherDidNotSign) {
  const MemberRecord forged_member = make_member(50, 100, PublisherKey{{9}});
  Inventory invitation{.sender = forged_member.endpoint, .members = {forged_member}};
  invitation.scarce_segments.append_segment(kSegment + 1);
  monitor_.receive_inventory(now_, invitation);
  EXPECT_THAT(output_.take_messages<Inventory>(), IsEmpty());
  EXPECT_THAT(monitor_.find_invitations(now_), IsEmpty());
}

TEST(CopyRankTest, GivesEachMemberItsOwnRankAndFirstCopiesInProportionToItsCap) {
  const std::vector members{make_member(1, 20), make_member(2, 60), make_member(3, 120)};
  std::array<int, 3> first_counts{};
  for (SegmentNumber segment = 0; segment < 2000; ++segment) {
    std::array<int, 3> ranks{};
    for (std::size_t index = 0; index < members.size(); ++index) {
      ranks[index] = compute_copy_rank(segment, members[index].endpoint, members);
      first_counts[index] += ranks[index] == 0;
    }
    ASSERT_THAT(ranks, testing::UnorderedElementsAre(0, 1, 2));
  }
  for (std::size_t index = 0; index < members.size(); ++index) {
    EXPECT_NEAR(first_counts[index], 10 * members[index].upload_cap.to_mbps(), 70);
  }
}

}  // namespace
}  // namespace braidcast
