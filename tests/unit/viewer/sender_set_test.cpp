#include "viewer/sender_set.h"

#include "unit/viewer/viewer_fixture.h"

namespace braidcast {
namespace {

constexpr DataRate kShareRate = DataRate::from_mbps(1);

class SenderSetTest : public ViewerFixture {
 protected:
  Candidate& receive_offer(TimePoint now, int index) {
    const ConnectionOffer offer = make_offer(now, index);
    senders.get_pool().add_welcome(offer, {});
    return *senders.get_pool().find_candidate(offer.endpoint);
  }
  Path& add_sender(TimePoint now, int index) {
    senders.add_sender(now, receive_offer(now, index), kShareRate);
    return *fetcher.get_paths().back();
  }
  void avoid_seeder(int index) {
    const Path& path = add_sender(kStartTime, index);
    senders.avoid_seeder(kStartTime, path, 600s);
    senders.remove_sender(kStartTime, path);
  }
  Candidate* find_best_candidate(TimePoint now) {
    return senders.find_best_candidate(now, SenderRanking(fetcher.get_state(), kShareRate));
  }
  static std::vector<Endpoint> list_seeders() {
    std::vector<Endpoint> endpoints;
    for (int index = 1; index <= 6; ++index) endpoints.push_back(make_offer(kStartTime, index).endpoint);
    return endpoints;
  }

  SenderSet senders{CandidatePool(list_seeders(), verifier, 1), fetcher, output};
};

TEST_F(SenderSetTest, StarvedViewerTakesAnAvoidedSeederLast) {
  avoid_seeder(1);
  const Candidate& avoided_candidate = receive_offer(kStartTime, 1);
  EXPECT_EQ(find_best_candidate(kStartTime), &avoided_candidate);
  const Candidate& other_candidate = receive_offer(kStartTime, 2);
  EXPECT_EQ(find_best_candidate(kStartTime), &other_candidate);
  EXPECT_TRUE(add_sender(kStartTime, 1).get_reputation().is_last_resort());
}

TEST_F(SenderSetTest, AvoidedSeederIsRetriedAfterADelayOnlyWithUnderFourSenders) {
  avoid_seeder(1);
  for (const int index : {2, 3, 4}) add_sender(kStartTime, index);
  receive_offer(kStartTime + 14s, 1);
  EXPECT_EQ(find_best_candidate(kStartTime + 14s), nullptr);
  EXPECT_NE(find_best_candidate(kStartTime + 15s), nullptr);
  add_sender(kStartTime + 15s, 5);
  EXPECT_EQ(find_best_candidate(kStartTime + 15s), nullptr);
}

TEST_F(SenderSetTest, OneBetterSenderExposesALossyMajority) {
  for (const int index : {1, 2, 3}) add_sender(kStartTime, index).get_estimates().add_packets(kStartTime, 1000, 280);
  add_sender(kStartTime, 4).get_estimates().add_packets(kStartTime, 1000, 90);
  EXPECT_GT(SenderRanking(fetcher.get_state(), kShareRate).get_excess_loss(*fetcher.get_paths().front()), 0.1);
}

TEST_F(SenderSetTest, OneCorruptPacketIsConclusive) {
  Path& path = add_sender(kStartTime, 1);
  path.get_reputation().add_corrupt_packet(kStartTime + 10s);
  EXPECT_TRUE(path.get_reputation().is_corrupt());
}

TEST_F(SenderSetTest, SeederThatAdvertisesCorruptionIsTakenLast) {
  ConnectionOffer offer = make_offer(kStartTime, 1);
  offer.load.is_corrupting = true;
  senders.get_pool().add_welcome(offer, {});
  EXPECT_EQ(find_best_candidate(kStartTime), senders.get_pool().find_candidate(offer.endpoint));
  Candidate& busy_candidate = receive_offer(kStartTime, 2);
  busy_candidate.offer.load.utilization = 0.9;
  EXPECT_EQ(find_best_candidate(kStartTime), &busy_candidate);
}

TEST_F(SenderSetTest, StarvedViewerPrefersAnOfferFromAfterTheFailure) {
  Path& path = add_sender(kStartTime + 1s, 1);
  const Candidate& stale_candidate = receive_offer(kStartTime, 2);
  Candidate& fresh_candidate = receive_offer(kStartTime + 2s, 3);
  fresh_candidate.offer.load.utilization = 0.8;
  EXPECT_EQ(find_best_candidate(kStartTime + 2s), &stale_candidate);
  path.get_liveness().mark_suspected();
  EXPECT_EQ(find_best_candidate(kStartTime + 2s), &fresh_candidate);
}

TEST_F(SenderSetTest, EarlierOffersOfASilentSiteRankLastAfterItsSendersHaveLeft) {
  const Path& path = add_sender(kStartTime + 1s, 1);
  const Candidate& local_candidate = receive_offer(kStartTime, 2);
  Candidate& remote_candidate = receive_offer(kStartTime, 3);
  remote_candidate.offer.load.utilization = 0.8;
  for (Candidate& candidate : senders.get_pool().get_candidates())
    candidate.record.site = &candidate == &remote_candidate ? 2 : 1;
  fetcher.process_timeouts(kStartTime + 1s);
  EXPECT_EQ(find_best_candidate(kStartTime + 1s), &local_candidate);
  senders.remove_sender(kStartTime + 2s, path);
  EXPECT_EQ(find_best_candidate(kStartTime + 2s), &remote_candidate);
}

TEST_F(SenderSetTest, UnansweredSenderIsDeadOnlyOnceOthersAreHeardForLongEnough) {
  const Path& path = add_sender(kStartTime, 1);
  fetcher.process_timeouts(kStartTime);
  ContactMonitor& contact = senders.get_contact();
  contact.record_contact(kStartTime);
  // The home link was down in between.
  contact.record_contact(kStartTime + 10s);
  EXPECT_TRUE(contact.is_silent(path));
  EXPECT_FALSE(contact.is_dead(path));
  contact.record_contact(kStartTime + 11s);
  EXPECT_TRUE(contact.is_dead(path));
}

}  // namespace
}  // namespace braidcast
