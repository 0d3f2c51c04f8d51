// A seeder fails, and the only publisher is then cut off from 9.5 s until shortly before a deadline.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

// The viewers have 10% loss and a round trip of 300 ms, and need 93 Mbit/s.
Report simulate_return(int seed, double upload_cap_mbps, double return_s) {
  return simulate_scenario(fmt::format(R"(seed = {}
      duration_s = 18
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = {}}}]
      viewers = [{{name = "home", count = 20, join_s = [0, 3], loss_percent = 10, rtt_ms = 300}}]
      faults = [{{action = "kill", target = "edge", at_s = 8.4}},
                {{action = "partition", target = "publisher", at_s = 9.5, duration_s = {}}}])",
                                       seed, upload_cap_mbps, return_s - 9.5))
      .report;
}

std::int64_t count_skips_from(const Report& report, int deadline_s) {
  return std::reduce(report.skips_by_second.begin() + deadline_s, report.skips_by_second.end());
}

// The segment that is due at 14 s has 400 ms left, and must not delay the next.
TEST(LatePublisherTest, ViewersPlayEachSegmentWithOverASecondLeft) {
  for (int seed = 1; seed <= 8; ++seed) {
    Report report = simulate_return(seed, 40, 13.6);
    EXPECT_EQ(report.skips_by_second.at(13) + report.skips_by_second.at(14), report.total.skipped_segments) << seed;
    report.violations.counts.at(static_cast<std::size_t>(Promise::kRecovery)) = 0;
    for (const auto count : report.violations.counts) EXPECT_EQ(count, 0) << format_report_summary(report);
    EXPECT_EQ(report.total.unstarted_viewers, 0) << seed;
  }
}

// Expected failure: that segment needs 389 ms at the mean loss, and the pool could send it to a third of the viewers.
TEST(LatePublisherTest, KnownIssueSegmentWithoutARepairRoundIsSkipped) {
  const Report report = simulate_return(1, 40, 13.6);
  EXPECT_LE(report.total.skipped_segments, 2 * 20);  // The segments that are due at 13 and 14 s.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(check_report(report)), "ms after an outage");
}

// Nothing has announced the segment that is due at 17 s, and 1.1 s leave no round trip for a request.
TEST(LatePublisherTest, JobsWaitForAPredictedSegment) {
  EXPECT_EQ(count_skips_from(simulate_return(1, 140, 15.9), 17), 0);
}

// That segment has one repair round, whose copies can all be lost.
TEST(LatePublisherTest, AtMostOneViewerSkipsThePredictedSegment) {
  for (int seed = 2; seed <= 9; ++seed) EXPECT_LE(count_skips_from(simulate_return(seed, 140, 15.9), 17), 1) << seed;
}

// One repair round remains. The jobs of a suspected sender make its batch too large for more than two copies.
TEST(LatePublisherTest, FinalRequestRepeatsABatchThatLackedCopies) {
  std::int64_t skip_count = 0;
  for (int seed = 1; seed <= 8; ++seed) {
    skip_count += simulate_scenario(fmt::format("seed = {}\n", seed) + R"(duration_s = 13
        stream = {size_variation = 0.1}
        seeders = [{name = "edge", count = 6, upload_cap_mbps = 100}]
        viewers = [{name = "home", count = 8, loss_percent = 10, rtt_ms = 300, downlink_mbps = 200}]
        faults = [{action = "partition", target = "publisher", at_s = 8.05, duration_s = 3.1}])")
                      .report.total.skipped_segments;
  }
  EXPECT_LE(skip_count, 2);
}

// The outage interrupts the segment that is due at 12 s, and ends a round trip and 150 ms before the next deadline.
TEST(LatePublisherTest, JobsKeepWaitingForAReachableSegmentOnALosslessLink) {
  for (const int rtt_ms : {20, 100, 300}) {
    const Report report = simulate_scenario(fmt::format(R"(duration_s = 15
        seeders = [{{name = "edge", count = 8, upload_cap_mbps = 100}}]
        viewers = [{{name = "home", count = 4, join_s = [0, 2], rtt_ms = {}}}]
        faults = [{{action = "partition", target = "publisher", at_s = 8.3, duration_s = {}}}])",
                                                        rtt_ms, 4.55 - rtt_ms / 1000.0))
                              .report;
    EXPECT_EQ(report.total.skipped_segments, 4) << rtt_ms;
  }
}

// The shorter round trip moves the viewers' deadlines 140 ms later, and one segment then needs all of its time.
double measure_stall_ms(int join_s) {
  const Report report = simulate_scenario(fmt::format(R"(duration_s = 14
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 200}}]
      viewers = [{{name = "home", count = 5, join_s = {}, rtt_ms = 300}}]
      faults = [{{action = "set_link", target = "home", count = "all", rtt_ms = 20, at_s = 8}},
                {{action = "partition", target = "publisher", at_s = 11.5, duration_s = 3.3}}])",
                                                      join_s))
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
  return report.total.stall_ms;
}

TEST(LatePublisherTest, PlayersDoNotStallAfterTheClockEstimateTightens) { EXPECT_EQ(measure_stall_ms(5), 0); }

// Expected failure: the stream's first segment is released early, because a miss of it would be a skip.
TEST(LatePublisherTest, KnownIssuePlayersOfTheFirstSegmentStallAfterTheClockEstimateTightens) {
  const double stall_ms = measure_stall_ms(0);
  EXPECT_LE(stall_ms, 500);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stall_ms, 0), "stall_ms");
}

}  // namespace
}  // namespace braidcast
