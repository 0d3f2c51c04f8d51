// Expected failures for the classes of the hostile search that known_issue_test.cpp lacks. See
// journal/hostile-classes.md.
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

struct HostileCase {
  std::string_view name;
  Promise promise = Promise::kRecovery;
  std::string_view toml_text;
  std::optional<Promise> other_promise;  // Another case expects its violations in the same scenario.
  int max_other_count = 0;
};

void PrintTo(const HostileCase& hostile_case, std::ostream* stream) { *stream << hostile_case.name; }

class KnownIssueHostileTest : public testing::TestWithParam<HostileCase> {};

// Expected failure, but not a strict one, because only some seeds show it.
TEST_P(KnownIssueHostileTest, CombinedFaultsCanBreakAPromise) {
  for (int seed = 1; seed <= 10; ++seed) {
    const Report report = simulate_scenario(fmt::format("seed = {}\n{}", seed, GetParam().toml_text)).report;
    auto counts = report.violations.counts;
    const std::int64_t expected_count = std::exchange(counts.at(static_cast<std::size_t>(GetParam().promise)), 0);
    if (const auto promise = GetParam().other_promise) {
      ASSERT_LE(std::exchange(counts.at(static_cast<std::size_t>(*promise)), 0), GetParam().max_other_count);
    }
    ASSERT_EQ(counts, ViolationLog{}.counts) << format_report_summary(report);
    ASSERT_LE(expected_count, GetParam().promise == Promise::kRecovery ? 120 : 5);
    if (expected_count > 0) GTEST_SKIP() << "expected failure: " << format_report_summary(report);
  }
}

constexpr std::string_view kHalfIsolatedPoolScenario = R"(duration_s = 24
        seeders = [{name = "edge", count = 32, upload_cap_mbps = 14.37}]
        viewers = [{name = "home", count = 78}]
        faults = [{action = "isolate_from_publisher", target = "edge", count = 16, at_s = 7.1},
                  {action = "stop", target = "edge", count = 29, at_s = 15.09, duration_s = 4.75}])";

INSTANTIATE_TEST_SUITE_P(Cases, KnownIssueHostileTest,
                         testing::Values(HostileCase{"RestartOfAHalfIsolatedPool", Promise::kRecovery,
                                                     kHalfIsolatedPoolScenario, Promise::kReplication, 3},
                                         HostileCase{"RestorationInAHalfIsolatedPool", Promise::kReplication,
                                                     kHalfIsolatedPoolScenario, Promise::kRecovery, 120},
                                         HostileCase{"RestorationWithoutAPublisher", Promise::kReplication,
                                                     R"(duration_s = 24
        seeders = [{name = "edge", count = 3, upload_cap_mbps = 23, loss_percent = [0, 3], rtt_ms = [0, 60]}]
        faults = [{action = "isolate_from_publisher", target = "edge", count = "all", at_s = 8.57},
                  {action = "kill", target = "edge", count = 2, at_s = 18.71, duration_s = 0.34}])"}),
                         testing::PrintToStringParamName());

TEST(CongestedSeederTest, LostHeartbeatsDoNotLowerTheQuorum) {
  constexpr std::string_view kScenario = R"(duration_s = 30
        seeders = [{name = "edge", count = 5, upload_cap_mbps = 1020, uplink_mbps = [110, 331], loss_percent = [0.75, 1.64]}]
        viewers = [{name = "home", count = 130}]
        faults = [{action = "corrupt", target = "edge", count = 2, corrupt_percent = 1.55, at_s = 4.03},
                  {action = "set_link", target = "edge", select = "busiest", uplink_mbps = 0.52, at_s = 14.59}])";
  // With the last three seeds, the seeder's registration expires.
  for (const int seed : {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 15, 27, 51}) {
    const Report report = simulate_scenario(fmt::format("seed = {}\n{}", seed, kScenario)).report;
    EXPECT_EQ(report.violations.counts, ViolationLog{}.counts) << format_report_summary(report);
  }
}

}  // namespace
}  // namespace braidcast
