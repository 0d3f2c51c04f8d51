#include "seeder/report_buffer.h"

#include <gmock/gmock.h>

namespace braidcast {
namespace {

constexpr TimePoint kStartTime{100s};
constexpr Endpoint kSeeder = Endpoint::from_ipv4(1, 7000);

TEST(ReportBufferTest, ManyViewersCauseOneHeartbeatInTwoSecondsWithTheFourLowestTags) {
  ReportBuffer buffer;
  int heartbeat_count = 0;
  for (std::uint32_t index = 0; index < 1000; ++index)
    heartbeat_count += buffer.add_report(kStartTime + index * 1ms, {kSeeder, (index + 500) * 7 % 1000});
  EXPECT_EQ(heartbeat_count, 1);
  EXPECT_EQ(buffer.list_reports(kStartTime + 1s),
            (ForwardedReports{{kSeeder, 0}, {kSeeder, 1}, {kSeeder, 2}, {kSeeder, 3}}));
  EXPECT_THAT(buffer.list_reports(kStartTime + 3s), testing::IsEmpty());
}

TEST(ReportBufferTest, OneViewerDoesNotDisplaceAnother) {
  ReportBuffer buffer;
  buffer.add_report(kStartTime, {kSeeder, 9});
  for (std::uint16_t port = 1; port <= 10; ++port) buffer.add_report(kStartTime, {Endpoint::from_ipv4(2, port), 0});
  EXPECT_EQ(buffer.list_reports(kStartTime), (ForwardedReports{{Endpoint::from_ipv4(2, 10), 0}, {kSeeder, 9}}));
}

}  // namespace
}  // namespace braidcast
