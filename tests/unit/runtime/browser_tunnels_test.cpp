#include "runtime/transport/browser_tunnels.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(ServerNameTest, DependsOnTheHostNameOnlyWithoutAnAddress) {
  constexpr Endpoint kWildcard{.port = 7100};
  constexpr Endpoint kFirst = Endpoint::from_ipv4(1, 7100);
  constexpr Endpoint kSecond = Endpoint::from_ipv4(2, 7100);
  EXPECT_EQ(make_server_name(kFirst, kWildcard, "a"), make_server_name(kFirst, kSecond, "b"));
  EXPECT_EQ(make_server_name({}, kFirst, "a"), make_server_name({}, kFirst, "b"));
  EXPECT_NE(make_server_name(kFirst, kWildcard, "a"), make_server_name(kSecond, kWildcard, "a"));
  EXPECT_NE(make_server_name(kWildcard, kWildcard, "a"), make_server_name(kWildcard, kWildcard, "b"));
}

}  // namespace
}  // namespace braidcast
