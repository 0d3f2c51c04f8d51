#include "unit/viewer/playout_fixture.h"

namespace braidcast {
namespace {

class StartSelectorTest : public PlayoutTest {
 protected:
  // Segment `index` is published at `index` + 1 s, and the stream ends at 10 s.
  static Commit make_commit(int index) {
    Commit commit = seal_segment(describe_segment(index, kOldEpoch + index)).commit;
    commit.flags.is_end_of_stream = index == 9;
    return commit;
  }

  // A seeder whose newest commit is `initial` answers at `time`, and the viewer then receives `next`.
  StartSelector make_selector(const Commit& initial, Duration time, const Commit& next) {
    static const DeadlineSchedule kSchedule(4s);
    StartSelector selector(kSchedule, fetcher);
    selector.add_welcome(kStartTime + time, {.clock = {kOldEpoch, StreamTime{(kStartTime + time).time_since_epoch()}},
                                             .newest_commit = initial});
    selector.add_commit(now, initial);
    selector.add_commit(now, next);
    return selector;
  }
};

TEST_F(StartSelectorTest, FindsAnEndOnlyForAViewerThatConnectedBeforeIt) {
  EXPECT_EQ(make_selector(make_commit(8), 9990ms, make_commit(9)).find_missed_end(), kOldEpoch + 9);
  EXPECT_EQ(make_selector(make_commit(8), 10'010ms, make_commit(9)).find_missed_end(), std::nullopt);
}

TEST_F(StartSelectorTest, FindsTheEndInTheHistoryOfTheNextStream) {
  const Commit next{.descriptor = {kNewEpoch, kNewEpoch, kOldEpoch + 9, StreamTime{500s}, kNewEpoch},
                    .history = {kOldEpoch, 10s}};
  EXPECT_EQ(make_selector(make_commit(8), 9990ms, next).find_missed_end(), kNewEpoch - 1);
  EXPECT_EQ(make_selector(make_commit(8), 10'010ms, next).find_missed_end(), std::nullopt);
  EXPECT_EQ(make_selector(make_commit(9), 10'010ms, next).find_missed_end(), std::nullopt);
}

TEST_F(StartSelectorTest, SwitchInABusyPoolWaitsForAllButTheNewestPublishedSegment) {
  StartSelector selector = make_selector(make_commit(5), 6s, make_commit(6));
  now = kStartTime + 7s;
  FetchState& state = const_cast<FetchState&>(fetcher.get_state());
  const_cast<Status&>(state.paths.front()->get_status()).load.is_cpu_limited = true;
  fetcher.report_segment(true);
  ASSERT_TRUE(selector.select_first_segment(now, make_commit(6).descriptor));
  state.subscription.downloads.clear();
  fetcher.schedule_segment(now, kOldEpoch + 5, kStartTime + 9s, kStartTime + 5s);
  EXPECT_FALSE(selector.is_premature(now));
  state.subscription.follows_playback = true;
  EXPECT_TRUE(selector.is_premature(now));
}

// The viewer joins at 7 s, in a pause that lasts until 10 s. Further pauses end every 10 s.
TEST_F(StartSelectorTest, ViewerThatWaitedInAPauseAccountsForTheMediaBetweenLaterPauses) {
  const Commit initial = make_commit(2);
  Commit newest = initial;
  for (const int index : {10, 20, 30}) {
    const Commit previous = std::exchange(newest, make_commit(index));
    newest.history = compute_stream_history(previous, newest);
    const StartSelector selector = make_selector(initial, 7s, newest);
    EXPECT_EQ(selector.find_awaited_origin(now, newest.descriptor).value().position, index < 30 ? 10s : 7s);
  }
}

}  // namespace
}  // namespace braidcast
