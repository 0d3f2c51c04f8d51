#include "fetch/window_selector.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

// The default rate of a profile is 4 Mbit/s, against which a sender of a slow stream would count as small.
TEST(SenderSizeTest, DependsOnTheMeasuredStreamRate) {
  FetchState state({}, false, 1);
  Path path({}, 1, {}, false, {});
  Ticket ticket;
  ticket.upload_cap = DataRate::from_mbps(3);
  path.open_connection({}, ticket, {});
  state.senders = {&path};
  WindowSelector selector(state);
  selector.select_windows({});
  EXPECT_FALSE(state.has_small_senders);

  Commit commit;
  commit.media_size = 500'000;
  commit.ingest_duration = 1s;
  state.profile.add_commit(commit);
  selector.select_windows({});
  EXPECT_TRUE(state.has_small_senders);
}

}  // namespace
}  // namespace braidcast
