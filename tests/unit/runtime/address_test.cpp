#include <gmock/gmock.h>

#include "common/error.h"
#include "runtime/seeder/seeder_addresses.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Endpoint parse_endpoint(const std::string& text) { return resolve_endpoint("address", text); }

// Returns the advertised endpoint, and the level and text of the explanation.
std::string describe_advertisement(const std::string& listen, const std::string& advertise,
                                   const std::string& publisher, const std::vector<std::string>& hosts,
                                   const std::string& default_route_host = "") {
  AdvertisementInputs inputs{parse_endpoint(listen), parse_endpoint(advertise), {parse_endpoint(publisher)}};
  for (const std::string& host : hosts) {
    inputs.interface_addresses.push_back({parse_endpoint(host + ":0"), host == default_route_host});
  }
  const Advertisement result = choose_advertisement(inputs);
  if (!result.explanation) return format_endpoint(result.endpoint);
  return fmt::format("{} {} {}", format_endpoint(result.endpoint),
                     result.explanation->level == LogEvent::Level::kWarning ? "warning" : "info",
                     result.explanation->message);
}

TEST(AdvertisementTest, SeederBesideThePublisherAdvertisesAnExternalAddressOrWarns) {
  const auto describe_hosts = [](const std::string& listen, const std::vector<std::string>& hosts) {
    return describe_advertisement(listen, "[::]:0", "127.0.1.1:1", hosts, "192.0.2.9");
  };
  EXPECT_THAT(describe_hosts("[::]:7", {"127.0.0.1", "172.17.0.1", "192.0.2.9"}), HasSubstr("192.0.2.9:7 info"));
  EXPECT_THAT(describe_hosts("[::]:7", {"[2001:db8::1]", "10.0.0.1", "10.0.0.2"}), HasSubstr("10.0.0.1:7 info"));
  EXPECT_THAT(describe_hosts("[::]:7", {"169.254.0.5", "[fe80::1]", "[2001:db8::1]"}),
              HasSubstr("[2001:db8::1]:7 info"));
  EXPECT_THAT(describe_hosts("0.0.0.0:7", {"127.0.0.1", "[2001:db8::1]"}), HasSubstr("[::]:7 warning only viewers"));
}

TEST(AdvertisementTest, OptionsAndRemotePublishersDecideOtherwise) {
  const std::vector<std::string> hosts{"127.0.0.1", "192.0.2.9"};
  EXPECT_EQ(describe_advertisement("[::]:7", "[::]:0", "192.0.2.1:1", hosts), "[::]:7");
  EXPECT_EQ(describe_advertisement("[::]:7", "0.0.0.0:8", "192.0.2.1:1", hosts), "[::]:8");
  EXPECT_EQ(describe_advertisement("[::]:7", "192.0.2.50:8", "127.0.0.1:1", hosts), "192.0.2.50:8");
  EXPECT_EQ(describe_advertisement("192.0.2.9:7", "[::]:0", "192.0.2.1:1", hosts), "192.0.2.9:7");
  EXPECT_THAT(describe_advertisement("127.0.0.1:7", "[::]:0", "127.0.0.1:1", hosts),
              HasSubstr("127.0.0.1:7 info only"));
  EXPECT_THAT(describe_advertisement("[::]:7", "127.0.1.1:7", "192.0.2.1:1", hosts), HasSubstr("warning only"));
  EXPECT_THAT(describe_advertisement("192.0.2.8:7", "[::]:0", "192.0.2.1:1", hosts), HasSubstr("warning --listen"));
}

class HostResolverTest : public testing::Test {
 protected:
  void run_resolver(Duration timeout) {
    HostResolver resolver(loop_, config_);
    Timer timer(loop_, [this] { loop_.request_stop(); });
    timer.set_deadline(read_clock() + timeout);
    loop_.run_until_stopped();
  }

  EventLoop loop_;
  std::vector<std::vector<Endpoint>> results_;
  HostResolverConfig config_{.addresses = {"first:1", "second:1"},
                             .is_isolated = [] { return true; },
                             .handle_endpoints =
                                 [this](const auto& endpoints) {
                                   results_.push_back(endpoints);
                                   if (results_.size() == 2) loop_.request_stop();
                                 },
                             .check_interval = 1ms,
                             .resolve_address = [](const auto&) { return std::vector<Endpoint>(1); }};
};

TEST_F(HostResolverTest, NameThatFailsKeepsItsPreviousEndpoints) {
  config_.resolve_address = [call_count = std::make_shared<std::uint16_t>()](const auto&) {
    if (++*call_count == 3) throw UserError("no answer");
    return std::vector<Endpoint>{{.port = *call_count}};
  };
  run_resolver(10s);
  EXPECT_THAT(results_, ElementsAre(ElementsAre(Endpoint{.port = 1}, Endpoint{.port = 2}),
                                    ElementsAre(Endpoint{.port = 1}, Endpoint{.port = 4})));
}

TEST_F(HostResolverTest, ResolvesOnlyNamesAndOnlyIfIsolatedOrPeriodic) {
  config_.is_isolated = [] { return false; };
  run_resolver(50ms);
  config_.is_periodic = true;
  config_.addresses = {"127.0.0.1:1", "[::1]:1"};
  run_resolver(50ms);
  EXPECT_EQ(results_.size(), 0);
  config_.addresses.emplace_back("name:1");
  run_resolver(10s);
  EXPECT_EQ(results_.size(), 2);
}

TEST_F(HostResolverTest, BlockedResolutionDelaysNeitherTimersNorTheDestructor) {
  std::promise<void> release;
  config_.resolve_address = [released = release.get_future().share()](const auto&) {
    released.wait();
    return std::vector<Endpoint>(1);
  };
  run_resolver(50ms);
  EXPECT_EQ(results_.size(), 0);
  release.set_value();
}

TEST(InterfaceAddressTest, RoutingTableListsTheIpv4AddressesOfAllInterfaces) {
  std::vector<Endpoint> endpoints;
  for (const InterfaceAddress& address : list_local_ipv4_addresses()) endpoints.push_back(address.endpoint);
  EXPECT_THAT(endpoints, testing::Contains(parse_endpoint("127.0.0.1:0")));
  EXPECT_THAT(endpoints, testing::Not(testing::Contains(parse_endpoint("127.255.255.255:0"))));
  for (const InterfaceAddress& address : list_interface_addresses()) {
    EXPECT_EQ(std::ranges::count(endpoints, address.endpoint) > 0, address.endpoint.is_ipv4());
  }
}

}  // namespace
}  // namespace braidcast
