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
      ConnectionOffer offer = make_offer(now, 1);
      offer.endpoint = seeder;
      offer.available_rate = available_rate;
      pool.add_welcome(offer, {});
      if (fetcher.get_paths().size() < 4 && available_rate > DataRate{}) fetcher.add_sender(now, offer, available_rate);
      probed_seeders.insert(seeder);
    }
    while (!fetcher.get_paths().empty())
      fetcher.remove_sender(kStartTime + 250s, Endpoint(fetcher.get_paths().back()->get_endpoint()), {});
    return probed_seeders.size();
  }
};

TEST_F(CandidatePoolTest, ViewerWithSessionsKeepsOnlyFourSendersAndTwoSparesWhileTheyAreUsable) {
  constexpr DataRate kRate = DataRate::from_mbps(50);
  EXPECT_EQ(count_probed_seeders(true, kRate), 6U);
  EXPECT_EQ(count_probed_seeders(true, {}), 40U);
  EXPECT_EQ(count_probed_seeders(true, kRate, Shortage::kSenderCount), 6U);
  EXPECT_EQ(count_probed_seeders(false, kRate), 40U);
}

TEST_F(CandidatePoolTest, JoinOpensSixSessionsAndReplacesThoseThatDoNotAnswer) {
  std::vector<Endpoint> seeders;
  for (int index = 1; index <= 40; ++index) seeders.push_back(make_offer(kStartTime, index).endpoint);
  CandidatePool pool(seeders, verifier, 1, true);
  const auto is_probed = [](const Candidate& candidate) { return candidate.probe_time != kDistantPast; };
  for (TimePoint now = kStartTime; now < kStartTime + 1s; now += 120ms)
    pool.send_probes(now, fetcher, 7, Shortage::kRate);
  EXPECT_EQ(std::ranges::count_if(pool.get_candidates(), is_probed), 6);
  ConnectionOffer offer = make_offer(kStartTime, 1);
  offer.endpoint = std::ranges::find_if(pool.get_candidates(), is_probed)->get_endpoint();
  pool.add_welcome(offer, {});
  pool.send_probes(kStartTime + 1s, fetcher, 7, Shortage::kRate);
  EXPECT_EQ(std::ranges::count_if(pool.get_candidates(), is_probed), 11);
}

TEST_F(CandidatePoolTest, PlayingViewerWithoutALiveSenderInItsSiteProbesOtherSitesFirst) {
  const auto count_remote_probes = [&] {
    std::vector<Endpoint> seeders;
    for (int index = 1; index <= 40; ++index) seeders.push_back(make_offer(kStartTime, index).endpoint);
    CandidatePool pool(seeders, verifier, 1, true);
    for (Candidate& candidate : std::span(pool.get_candidates()).first(20)) candidate.is_remote = true;
    pool.send_probes(kStartTime, fetcher, 4, Shortage::kRate);
    return std::ranges::count_if(pool.get_candidates(), [](const Candidate& candidate) {
      return candidate.is_remote && candidate.probe_time == kStartTime;
    });
  };
  EXPECT_EQ(count_remote_probes(), 0);
  fetcher.report_segment(true);
  EXPECT_EQ(count_remote_probes(), 4);
}

// A playing browser with four senders in the first of four sites, which have ten seeders each.
class SpareSessionTest : public ViewerFixture {
 protected:
  SpareSessionTest() : pool(list_seeders(), verifier, 1, true) {
    for (int index = 1; index <= 40; ++index) answer_probe(index);
    for (int index = 1; index <= 4; ++index) fetcher.add_sender(now, make_offer(now, index), DataRate::from_mbps(1));
    fetcher.report_segment(true);
    now += 2 * kWelcomeLifetime;
  }

  static std::vector<Endpoint> list_seeders() {
    std::vector<Endpoint> seeders;
    for (int index = 1; index <= 40; ++index) seeders.push_back(make_offer(kStartTime, index).endpoint);
    return seeders;
  }
  void answer_probe(int index) {
    ConnectionOffer offer = make_offer(now, index);
    offer.rtt = index <= 10 ? 10ms : 50ms;
    pool.add_welcome(offer, {.site = static_cast<SiteId>(1 + (index - 1) / 10)});
  }
  // Returns the indexes of the probed seeders, which all answer.
  std::set<int> run_rounds(int round_count, Shortage shortage, bool is_urgent) {
    std::set<int> indexes;
    for (int round = 0; round < round_count; ++round) {
      now += is_urgent ? 120ms : 2500ms;
      const_cast<FetchState&>(fetcher.get_state()).subscription.newest_commit_time = now;
      pool.send_probes(now, fetcher, shortage == Shortage::kNone ? 1 : 3, shortage, is_urgent);
      for (int index = 1; index <= 40; ++index) {
        if (pool.find_candidate(make_offer(now, index).endpoint)->probe_time != now) continue;
        indexes.insert(index);
        answer_probe(index);
      }
    }
    return indexes;
  }

  TimePoint now = kStartTime;
  CandidatePool pool;
};

TEST_F(SpareSessionTest, RoutineProbesKeepThreeSessionsInOtherSites) {
  run_rounds(40, Shortage::kNone, false);
  const std::set<int> indexes = run_rounds(40, Shortage::kNone, false);
  EXPECT_EQ(std::ranges::count_if(indexes, [](int index) { return index > 10; }), 3);
  EXPECT_LE(indexes.size(), 4U);
}

TEST_F(SpareSessionTest, UrgentProbesOpenASessionOnlyIfTheViewerLacksRate) {
  fetcher.remove_sender(now, make_offer(now, 1).endpoint);
  EXPECT_THAT(run_rounds(10, Shortage::kNone, true), testing::IsEmpty());
  EXPECT_THAT(run_rounds(10, Shortage::kSenderCount, true), testing::IsEmpty());
  EXPECT_EQ(run_rounds(1, Shortage::kRate, true).size(), 3U);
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
