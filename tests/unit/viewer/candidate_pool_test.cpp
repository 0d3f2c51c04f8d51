#include "viewer/candidate_pool.h"

#include <set>

#include "unit/viewer/viewer_fixture.h"

namespace braidcast {
namespace {

class CandidatePoolTest : public ViewerFixture {
 protected:
  // Returns the number of the 40 seeders that 100 routine probes reach.
  std::size_t count_probed_seeders(bool has_sessions, DataRate available_rate, Shortage shortage = Shortage::kNone) {
    std::vector<Endpoint> seeders;
    for (int index = 1; index <= 40; ++index) seeders.push_back(make_offer(kStartTime, index).endpoint);
    CandidatePool pool(seeders, verifier, 1, has_sessions);
    std::set<Endpoint> probed_seeders;
    for (TimePoint now = kStartTime; now < kStartTime + 250s; now += 2500ms) {
      pool.send_probes(now, fetcher, 1, shortage);
      const Endpoint seeder = std::ranges::max(pool.get_candidates(), {}, &Candidate::probe_time).get_endpoint();
      pool.add_welcome({.endpoint = seeder, .hello_time = now, .available_rate = available_rate}, {});
      probed_seeders.insert(seeder);
    }
    return probed_seeders.size();
  }
};

TEST_F(CandidatePoolTest, ViewerWithSessionsKeepsSixSparesWhileTheyAreUsable) {
  constexpr DataRate kRate = DataRate::from_mbps(50);
  EXPECT_EQ(count_probed_seeders(true, kRate), 6U);
  EXPECT_EQ(count_probed_seeders(true, {}), 40U);
  EXPECT_EQ(count_probed_seeders(true, kRate, Shortage::kSenderCount), 40U);
  EXPECT_EQ(count_probed_seeders(false, kRate), 40U);
}

TEST_F(CandidatePoolTest, ViewersWithTheSameLongListProbeDifferentSeedersFirst) {
  std::vector<Endpoint> seeders;
  for (int index = 1; index <= 40; ++index) seeders.push_back(make_offer(kStartTime, index).endpoint);
  std::multiset<Endpoint> first_seeders;
  for (std::uint64_t seed = 1; seed <= 800; ++seed) {
    CandidatePool pool(seeders, verifier, seed, false);
    pool.send_probes(kStartTime, fetcher, 1, Shortage::kNone);
    first_seeders.insert(std::ranges::max(pool.get_candidates(), {}, &Candidate::probe_time).get_endpoint());
  }
  for (const Endpoint& seeder : seeders) EXPECT_LE(first_seeders.count(seeder), 40U);
}

}  // namespace
}  // namespace braidcast
