#include <gtest/gtest.h>

#include "fetch/job_monitor.h"

namespace braidcast {
namespace {

TEST(JobTimeoutTest, FallOfTheSendersCapDoesNotExtendIt) {
  FetchState state{{}, 1};
  Path& path = *state.paths.emplace_back(std::make_unique<Path>(TimePoint{}, 1, Endpoint{}, false, RequestBudget{}));
  path.open_connection({}, {.rtt = 300ms, .upload_cap = DataRate::from_mbps(18)}, {});
  state.subscription.downloads.emplace_back(1).mark_known({}, 0);
  path.add_job({.segment = 1,
                .packets = make_prefix_mask(40),
                .deadline = TimePoint{3s},
                .packet_interval = path.get_packet_interval()},
               1);
  path.open_connection({}, {.rtt = 300ms, .upload_cap = DataRate::from_mbps(0.7)}, {});
  EXPECT_LT(JobMonitor(state).find_next_timeout(), TimePoint{500ms});
}

}  // namespace
}  // namespace braidcast
