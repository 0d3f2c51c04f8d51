// One live entry of a viewer's list of seeders is enough.
#include <gtest/gtest.h>

#include <numeric>

#include "sim/support/node_network.h"

namespace braidcast {
namespace {

class LongSeederListTest : public testing::TestWithParam<int>, protected NodeNetwork {};

TEST_P(LongSeederListTest, EveryViewerFindsTheOnlyLiveSeeder) {
  constexpr int kPublisherPort = 100;
  constexpr int kFirstViewerPort = 200;
  constexpr int kViewerCount = 12;
  start_publisher(kPublisherPort, 'a');
  for (int port = 101; port <= 104; ++port) start_seeder(port, {.publishers = {make_endpoint(kPublisherPort)}});
  advance_time(5s);
  std::vector<int> seeder_ports(GetParam());
  std::iota(seeder_ports.begin(), seeder_ports.end(), 1000);
  seeder_ports.back() = 101;
  for (int index = 0; index < kViewerCount; ++index) start_viewer(kFirstViewerPort + index, seeder_ports);
  advance_time(7s);
  for (int index = 0; index < kViewerCount; ++index)
    EXPECT_NE(get_observations(kFirstViewerPort + index).played_labels, "") << index;
}

INSTANTIATE_TEST_SUITE_P(EntryCounts, LongSeederListTest, testing::Values(17, 40, 60, 71, 200));

}  // namespace
}  // namespace braidcast
