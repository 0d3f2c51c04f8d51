#include "testbed/check/wire_observer.h"

#include <gtest/gtest.h>

#include "protocol/messages.h"

namespace braidcast {
namespace {

TEST(WireObserverTest, ReadsTheJobsAfterARequiredRate) {
  const Request request{.jobs = {{.id = 7, .packets = 0b111}}, .required_rate = DataRate::from_mbps(1)};
  MessageBuffer buffer;
  const ObservedRequest observed = observe_request(encode_message(request, {}, buffer)).value_or(ObservedRequest{});
  ASSERT_EQ(observed.jobs.size(), 1U);
  EXPECT_EQ(observed.jobs[0].id, 7);
  EXPECT_EQ(observed.jobs[0].packet_count, 3);
}

}  // namespace
}  // namespace braidcast
