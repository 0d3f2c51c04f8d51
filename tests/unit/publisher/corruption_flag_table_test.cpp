#include "publisher/corruption_flag_table.h"

#include <gmock/gmock.h>

#include "support/control_output.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Nine seeders of 100 Mbit/s.
class CorruptionFlagTableTest : public testing::Test {
 protected:
  CorruptionFlagTableTest() {
    for (int index = 0; index < 9; ++index) {
      registrations[get_seeder(index)] = {.heartbeat = {.upload_cap = DataRate::from_mbps(100)},
                                          .member_endpoint = get_seeder(index)};
    }
  }

  static Endpoint get_seeder(int index) { return Endpoint::from_ipv4(index + 1, 7000); }
  static std::uint64_t compute_tag(int index) { return compute_seeder_tag(get_seeder(index)); }

  void forward_report(int forwarder_index, int accused_index, const Endpoint& viewer) {
    table.add_report(now, get_seeder(forwarder_index),
                     {get_seeder(accused_index), compute_reporter_tag(viewer), utilizations.at(forwarder_index)},
                     DataRate::from_mbps(4));
  }
  void report_seeder(int accused_index, int viewer_count) {
    for (int index = 0; index < viewer_count; ++index) {
      for (const int forwarder_index : {7, 8})
        forward_report(forwarder_index, accused_index, Endpoint::from_ipv4(100 + index, 1));
    }
  }

  TimePoint now{100s};
  std::array<float, 9> utilizations{};
  Registrations registrations;
  ControlOutput output;
  CorruptionFlagTable table{registrations, output};
};

TEST_F(CorruptionFlagTableTest, TwoViewersCauseACorruptionFlagForTenMinutesAndAWarning) {
  report_seeder(0, 2);
  EXPECT_THAT(table.list_corruption_flags(now + 599s), ElementsAre(compute_tag(0)));
  EXPECT_THAT(table.list_corruption_flags(now + 600s), IsEmpty());
  EXPECT_THAT(output.get_log(), testing::HasSubstr("the seeder at 0.0.0.1:7000 corrupts packets"));
}

TEST_F(CorruptionFlagTableTest, OneViewerCausesNoCorruptionFlagFromAnyNumberOfPortsOrAddressesInItsPrefix) {
  for (std::uint8_t index = 1; index < 100; ++index) {
    Endpoint ipv6_viewer{.address = {0x20, 0x01, 0x0D, 0xB8}, .port = index};
    ipv6_viewer.address[8] = index;
    for (const int forwarder_index : {6, 7, 8}) {
      forward_report(forwarder_index, 0, Endpoint::from_ipv4(100, index));
      forward_report(forwarder_index, 1, ipv6_viewer);
    }
  }
  EXPECT_THAT(table.list_corruption_flags(now), IsEmpty());
}

TEST_F(CorruptionFlagTableTest, OneSeederCausesNoCorruptionFlagWithInventedViewersAndOneOfItsOwn) {
  report_seeder(0, 1);
  for (int index = 0; index < 200; ++index) forward_report(8, 0, Endpoint::from_ipv4(200 + index / 2, 1));
  report_seeder(0, 1);
  EXPECT_THAT(table.list_corruption_flags(now), IsEmpty());
}

TEST_F(CorruptionFlagTableTest, BusySeederNeedsASixthOfItsViewersAndAtMostEight) {
  for (const auto& [index, utilization, reporter_count] : {std::tuple{0, 0.33F, 5}, {1, 1.0F, 8}}) {
    utilizations[7] = utilization;  // The other forwarder claims to be idle.
    report_seeder(index, reporter_count - 1);
    EXPECT_EQ(table.list_corruption_flags(now).size(), index);
    report_seeder(index, reporter_count);
    EXPECT_EQ(table.list_corruption_flags(now).size(), index + 1);
  }
}

TEST_F(CorruptionFlagTableTest, ReportsOverTenSecondsApartDoNotAddUp) {
  report_seeder(0, 1);
  now += 11s;
  for (const int forwarder_index : {7, 8}) forward_report(forwarder_index, 0, Endpoint::from_ipv4(200, 1));
  EXPECT_THAT(table.list_corruption_flags(now), IsEmpty());
}

TEST_F(CorruptionFlagTableTest, CorruptionFlagsNameAtMostAThirdOfThePoolAndTheOldestYieldsAfterThirtySeconds) {
  for (int index = 0; index < 6; ++index) report_seeder(index, 2);
  EXPECT_THAT(table.list_corruption_flags(now), ElementsAre(compute_tag(0), compute_tag(1), compute_tag(2)));
  now += 30s;
  report_seeder(6, 2);
  EXPECT_THAT(table.list_corruption_flags(now), ElementsAre(compute_tag(1), compute_tag(2), compute_tag(6)));
}

}  // namespace
}  // namespace braidcast
