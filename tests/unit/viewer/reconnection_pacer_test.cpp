#include "unit/viewer/viewer_fixture.h"
#include "viewer/sender_selector.h"

namespace braidcast {
namespace {

// A browser that plays from the first four of eight seeders, none of which answers any more.
class ReconnectionPacerTest : public ViewerFixture {
 protected:
  void start_viewer(bool is_cpu_limited) {
    std::vector<Endpoint> seeders;
    for (int index = 1; index <= 8; ++index) seeders.push_back(get_endpoint(index));
    selector.emplace(CandidatePool(seeders, verifier, 1, /*has_sessions=*/true), fetcher, output, 1);
    for (int index = 1; index <= 4; ++index) {
      ConnectionOffer offer = make_offer(now, index);
      offer.load.is_cpu_limited = is_cpu_limited;
      fetcher.add_sender(now, offer, DataRate::from_mbps(1));
    }
    fetcher.report_segment(/*is_played=*/true);
    fetcher.process_timeouts(now);
  }
  static Endpoint get_endpoint(int index) { return make_offer(kStartTime, index).endpoint; }
  void end_all_sessions() {
    now += 10ms;
    for (int index = 1; index <= 4; ++index) selector->record_session_end(now, get_endpoint(index));
  }
  // Returns the number of seeders with an unanswered probe after `duration`.
  std::ptrdiff_t count_handshakes(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 50ms)
      selector->update_senders(now, /*is_playing=*/true, /*has_playout_begun=*/true);
    return std::ranges::count_if(selector->get_pool().get_candidates(),
                                 [](const Candidate& candidate) { return candidate.unanswered_probe_count > 0; });
  }

  TimePoint now = kStartTime;
  std::optional<SenderSelector> selector;
};

TEST_F(ReconnectionPacerTest, BrowserOfABusyPoolOpensOneSessionAtOnceAndDoublesThatAtEachTimeout) {
  start_viewer(/*is_cpu_limited=*/true);
  end_all_sessions();
  EXPECT_TRUE(fetcher.get_paths().empty());
  EXPECT_EQ(count_handshakes(0ms), 1);
  EXPECT_EQ(count_handshakes(2400ms), 1);
  EXPECT_EQ(count_handshakes(2400ms), 2);
  EXPECT_THAT(count_handshakes(2400ms), testing::AllOf(testing::Gt(2), testing::Le(4)));
}

TEST_F(ReconnectionPacerTest, RefusedHandshakeIsReplacedWithoutATimeout) {
  start_viewer(/*is_cpu_limited=*/true);
  end_all_sessions();
  for (const Candidate& candidate : selector->get_pool().get_candidates()) {
    if (candidate.unanswered_probe_count > 0) selector->record_session_end(now, candidate.get_endpoint());
  }
  EXPECT_EQ(count_handshakes(0ms), 0);
  EXPECT_EQ(count_handshakes(200ms), 1);
}

TEST_F(ReconnectionPacerTest, BrowserOfAnIdlePoolKeepsItsSenders) {
  start_viewer(/*is_cpu_limited=*/false);
  end_all_sessions();
  EXPECT_EQ(fetcher.get_paths().size(), 4U);
}

}  // namespace
}  // namespace braidcast
