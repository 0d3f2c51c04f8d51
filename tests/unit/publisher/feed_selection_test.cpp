#include "publisher/feed_selection.h"

#include <gmock/gmock.h>

#include "protocol/stream_names.h"

namespace braidcast {
namespace {

// Seeders on lower ports are slightly nearer to the publishers, so they would be the gateways of every stream.
TEST(FeedSelectionTest, NamedStreamsSpreadTheirGatewaysOverASite) {
  constexpr int kStreamCount = 60;
  std::array<int, 6> gateway_counts{};
  for (int index = 0; index < kStreamCount; ++index) {
    Registrations registrations;
    for (std::size_t port = 0; port < gateway_counts.size(); ++port) {
      const Endpoint endpoint = Endpoint::from_ipv4(1, static_cast<std::uint16_t>(port));
      Registration& registration = registrations[endpoint] = {.member_endpoint = endpoint, .is_live = true};
      registration.heartbeat.upload_cap = DataRate::from_mbps(300);
      registration.heartbeat.rtt = 40ms + port * 1ms;
    }
    FeedSelector selector;
    selector.select_feeds(
        registrations,
        {.feed_limit = 20, .uses_gateways = true, .stream = compute_stream_number("match" + std::to_string(index))});
    ASSERT_EQ(selector.get_fed_count(), kGatewayCount);
    for (const auto& [endpoint, registration] : registrations) gateway_counts[endpoint.port] += registration.is_fed;
  }
  EXPECT_THAT(gateway_counts,
              testing::Each(testing::AllOf(testing::Gt(kStreamCount / 4), testing::Lt(kStreamCount * 3 / 4))));
}

}  // namespace
}  // namespace braidcast
