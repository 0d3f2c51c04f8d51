#include <gmock/gmock.h>

#include "publisher/feed_selection.h"
#include "publisher/member_directory.h"

namespace braidcast {
namespace {

MemberRecord make_member(int index) { return {Endpoint::from_ipv4(index, 1), DataRate::from_mbps(100)}; }

struct Replica {
  std::uint64_t session_id = 0;
  DirectoryVersion version;
  std::map<int, Endpoint> members;

  // Returns the number of changes that it received.
  std::size_t synchronize_with(const MemberDirectory& directory) {
    std::size_t change_count = 0;
    while (version != directory.get_version()) {
      const DirectoryUpdate update = directory.get_update(version, session_id, {}, 900);
      version = update.version;
      change_count += update.changes.size();
      for (const auto& [bucket_index, member, has_left] : update.changes) {
        members.erase(bucket_index);
        if (member && !has_left) members[bucket_index] = member->endpoint;
      }
    }
    return change_count;
  }
};

TEST(MemberDirectoryTest, SmallPoolIsListedInFullAndAChangeCostsOneRecord) {
  MemberDirectory directory(1);
  for (int index = 0; index < 59; ++index) directory.add_member(make_member(index));
  const int bucket_index = directory.add_member(make_member(59));
  Replica replica;
  EXPECT_EQ(replica.synchronize_with(directory), 60);
  EXPECT_EQ(replica.members.size(), 60);
  directory.remove_member(bucket_index, make_member(59));
  EXPECT_EQ(replica.synchronize_with(directory), 1);
  EXPECT_FALSE(replica.members.contains(bucket_index));
}

TEST(MemberDirectoryTest, EveryMemberOfALargePoolIsInAboutEquallyManyTables) {
  constexpr int kMemberCount = 3000;
  MemberDirectory directory(1);
  for (int index = 0; index < kMemberCount; ++index) directory.add_member(make_member(index));
  std::map<Endpoint, int> table_counts;
  for (std::uint64_t index = 0; index < kMemberCount; ++index) {
    Replica replica{.session_id = index << 32};
    ASSERT_EQ(replica.synchronize_with(directory), kDirectoryBucketCount);
    for (const auto& [bucket_index, endpoint] : replica.members) ++table_counts[endpoint];
  }
  ASSERT_EQ(table_counts.size(), kMemberCount);
  for (const auto& [endpoint, table_count] : table_counts) EXPECT_NEAR(table_count, kDirectoryBucketCount, 55);
}

TEST(FeedSelectionTest, LimitFollowsTheLinkAndTheNeedOfThePool) {
  const auto compute_limit = [](double cap_mbps, double seeder_cap_mbps) {
    return compute_feed_limit(DataRate::from_mbps(cap_mbps), DataRate::from_mbps(4.2),
                              DataRate::from_mbps(seeder_cap_mbps));
  };
  EXPECT_EQ(compute_limit(1000, 400), 95);
  EXPECT_EQ(compute_limit(1000, 2), 190);
  EXPECT_EQ(compute_limit(40, 400), 6);
  EXPECT_EQ(compute_limit(5, 400), 1);
}

TEST(FeedSelectionTest, PrefersHighCapsAndGoodLinksAndIgnoresSmallDifferences) {
  Registrations registrations;
  const auto add_registration = [&](double cap_mbps, Duration rtt, float loss) -> Registration& {
    return registrations[Endpoint::from_ipv4(registrations.size(), 1)] = {
               .heartbeat = {.upload_cap = DataRate::from_mbps(cap_mbps), .rtt = rtt, .loss = loss}, .is_live = true};
  };
  FeedSelector selector;
  const Registration& small = add_registration(10, 5ms, 0);
  const Registration& distant = add_registration(100, 200ms, 0);
  const Registration& lossy = add_registration(100, 5ms, 0.2F);
  const Registration& good = add_registration(100, 5ms, 0);
  selector.select_feeds(registrations, {1});
  EXPECT_EQ(selector.get_fed_count(), 1);
  EXPECT_TRUE(good.is_fed);
  EXPECT_FALSE(small.is_fed || distant.is_fed || lossy.is_fed);

  add_registration(150, 5ms, 0);
  selector.select_feeds(registrations, {1});
  EXPECT_TRUE(good.is_fed);
  const Registration& large = add_registration(1000, 5ms, 0);
  selector.select_feeds(registrations, {1});
  EXPECT_EQ(selector.get_fed_count(), 1);
  EXPECT_TRUE(large.is_fed);
}

TEST(FeedSelectionTest, FeedsASeederAtTheSlowIntervalOnlyAfterItsHeartbeat) {
  Registrations registrations;
  const Registration& small = registrations[Endpoint::from_ipv4(1, 1)] = {
      .heartbeat = {.upload_cap = DataRate::from_mbps(10)}, .is_live = true};
  Registration& large =
      registrations[Endpoint::from_ipv4(2, 1)] = {.heartbeat = {.upload_cap = DataRate::from_mbps(100)},
                                                  .heartbeat_interval = kSlowHeartbeatInterval,
                                                  .is_live = true};
  FeedSelector selector;
  selector.select_feeds(registrations, {2});
  EXPECT_TRUE(small.is_fed);
  EXPECT_FALSE(large.is_fed);
  EXPECT_TRUE(selector.nominate_seeder(large));
  selector.update_feed(large, 2);
  EXPECT_TRUE(large.is_fed);
}

TEST(CpuFeedLimiterTest, HalvesTheFeedsInALastingBacklogAndIgnoresAPause) {
  CpuFeedLimiter limiter;
  const TimePoint start_time{100s};
  limiter.add_queue_delay(start_time, 5s, 96);
  limiter.add_queue_delay(start_time + 100ms, 1ms, 96);
  EXPECT_GT(limiter.compute_limit(start_time + 100ms), 96);
  for (const Duration offset : {1000ms, 1250ms, 1500ms}) limiter.add_queue_delay(start_time + offset, 400ms, 96);
  EXPECT_EQ(limiter.compute_limit(start_time + 1500ms), 24);
  EXPECT_EQ(limiter.compute_limit(start_time + 11'500ms), 34);
  for (int index = 0; index < 8; ++index) limiter.add_queue_delay(start_time + 12s + 250ms * index, 400ms, 34);
  EXPECT_EQ(limiter.compute_limit(start_time + 14s), 6);
}

}  // namespace
}  // namespace braidcast
