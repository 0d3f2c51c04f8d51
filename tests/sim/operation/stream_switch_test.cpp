// A running viewer switches streams, lists them and renews its token.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "common/error.h"
#include "common/random.h"
#include "sim/support/node_network.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::MatchesRegex;
using testing::Optional;
using testing::SizeIs;

constexpr int kSeederCount = 4;  // On the ports from 1.
constexpr int kPublisherPort = 100;
constexpr int kViewerPort = 200;

// `expiry_time` counts from the start of the test.
ViewerToken make_token(std::uint64_t id, Duration expiry_time = 1h,
                       const std::vector<std::string>& prefixes = {"league"}) {
  return issue_viewer_token(derive_issuer_key(NodeNetwork::kKey), id, (NodeNetwork::kUnixTimeOffset + expiry_time) / 1s,
                            /*viewer_limit=*/1, prefixes);
}

class StreamSwitchTest : public testing::Test, protected NodeNetwork {
 protected:
  StreamSwitchTest() {
    for (int port = 1; port <= kSeederCount; ++port) restart_seeder(port);
    publish_stream("league/a", 'a');
    publish_stream("league/b", 'b');
    publish_stream("cup/c", 'c');
    advance_time(8s);
  }

  void restart_seeder(int port) { seeders_[port] = &start_seeder(port, {.peers = make_endpoints({1, 2})}); }
  void publish_stream(const std::string& name, char label) {
    start_publisher(kPublisherPort + stream_count_++, label,
                    {.key = issue_stream_key(kKey, {.name = name, .id = 1}), .seeders = make_endpoints({1, 2})});
  }
  Viewer& watch_first_stream(const ViewerToken& token = make_token(7)) {
    Viewer& viewer = start_viewer(kViewerPort, {3}, select_stream(token, "league/a"));
    advance_time(5s);
    return viewer;
  }
  [[nodiscard]] const Observations& get_viewer() const { return get_observations(kViewerPort); }
  [[nodiscard]] std::uint64_t count_opened_connections() const {
    std::uint64_t count = 0;
    for (const auto& [port, seeder] : seeders_) count += seeder->get_statistics().server.opened_connection_count;
    return count;
  }

  std::map<int, Seeder*> seeders_;
  int stream_count_ = 0;
};

TEST_F(StreamSwitchTest, SwitchKeepsTheConnections) {
  Viewer& viewer = watch_first_stream();
  const std::uint64_t expected_count = count_opened_connections();
  for (const char* name : {"league/b", "league/a"}) {
    viewer.switch_stream(get_time(), name);
    advance_time(10s);
  }
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a{4,}b{9,}a{9,}"));
  EXPECT_EQ(get_viewer().skipped_count, 0);
  EXPECT_EQ(count_opened_connections(), expected_count);
  EXPECT_EQ(viewer.get_statistics().played_count, get_viewer().played_labels.size());
}

TEST_F(StreamSwitchTest, SwitchesWithinARoundTripPlayOnlyTheSelectedStream) {
  Viewer& viewer = watch_first_stream();
  const std::uint64_t expected_count = count_opened_connections();
  Random random(1);
  for (int index = 0; index < 300; ++index) {
    const char label = random.draw_bernoulli(0.5) ? 'a' : 'b';
    const std::size_t played_count = get_viewer().played_labels.size();
    viewer.switch_stream(get_time(), fmt::format("league/{}", label));
    const bool is_lasting = index % 30 == 29;
    advance_time(is_lasting ? Duration{3s} : random.draw_between(Duration{0ms}, Duration{40ms}));
    ASSERT_THAT(get_viewer().played_labels.substr(played_count),
                MatchesRegex(label + std::string(is_lasting ? "{2,}" : "*")));
  }
  EXPECT_EQ(get_viewer().skipped_count, 0);
  EXPECT_EQ(count_opened_connections(), expected_count);
}

TEST_F(StreamSwitchTest, StreamOutsideTheTokenChangesNothing) {
  Viewer& viewer = watch_first_stream();
  EXPECT_THROW(viewer.switch_stream(get_time(), "cup/c"), UserError);
  EXPECT_THROW(viewer.switch_stream(get_time(), "league/no spaces"), UserError);
  advance_time(5s);
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a{9,}"));
}

TEST_F(StreamSwitchTest, ViewerWaitsForAStreamThatStartsLater) {
  watch_first_stream().switch_stream(get_time(), "league/d");
  advance_time(12s);
  EXPECT_THAT(get_viewer().log, HasSubstr("carries no stream of that name"));
  publish_stream("league/d", 'd');
  advance_time(10s);
  end_input(kPublisherPort + 3);
  advance_time(6s);
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a+d{10}"));
}

TEST_F(StreamSwitchTest, SwitchSurvivesAFailedAndARestartedSender) {
  Viewer& viewer = watch_first_stream();
  kill_node(3);
  restart_seeder(4);
  viewer.switch_stream(get_time(), "league/b");
  advance_time(10s);
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a+b{9,}"));
  EXPECT_EQ(get_viewer().skipped_count, 0);
}

TEST_F(StreamSwitchTest, IdleViewerListsTheStreamsOfItsTokenInSeveralPages) {
  std::vector<std::string> expected_names{"league/a", "league/b"};
  for (int index = 10; index < 40; ++index)
    publish_stream(expected_names.emplace_back(fmt::format("league/{}{}", std::string(87, 'x'), index)), 'x');
  end_input(kPublisherPort + 1);
  Viewer& viewer = start_viewer(kViewerPort, {9, 3}, make_token(7));
  advance_time(6s);
  viewer.request_stream_list(get_time());
  advance_time(1s);
  ASSERT_THAT(get_viewer().stream_lists, SizeIs(1));
  std::vector<std::string> names;
  for (const StreamListEntry& stream : get_viewer().stream_lists[0].streams) {
    names.push_back(stream.name);
    EXPECT_EQ(stream.is_live, stream.name != "league/b") << stream.name;
  }
  EXPECT_EQ(names, expected_names);
  EXPECT_EQ(get_viewer().log, "");

  viewer.switch_stream(get_time(), "league/a");
  advance_time(5s);
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a{4,}"));
}

TEST_F(StreamSwitchTest, ListOfAnExpiredTokenNamesTheCause) {
  start_viewer(kViewerPort, {3}, make_token(7, 1s)).request_stream_list(get_time());
  advance_time(4s);
  EXPECT_THAT(get_viewer().stream_lists, ElementsAre(Field(&StreamListEvent::error, HasSubstr("has expired"))));
}

TEST_F(StreamSwitchTest, RenewalKeepsTheConnectionsUntilTheNewExpiry) {
  Viewer& viewer = watch_first_stream(make_token(7, 15s));
  const std::uint64_t expected_count = count_opened_connections();
  viewer.renew_token(get_time(), make_token(8, 30s));
  advance_time(15s);
  EXPECT_THAT(get_viewer().renewal_errors, ElementsAre(""));
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a{19,}"));
  EXPECT_EQ(count_opened_connections(), expected_count);
  advance_time(8s);
  EXPECT_THAT(get_viewer().exit_error, Optional(HasSubstr("has expired")));
}

TEST_F(StreamSwitchTest, RefusedRenewalKeepsThePreviousToken) {
  Viewer& viewer = watch_first_stream();
  EXPECT_THROW(viewer.renew_token(get_time(), make_token(8, 1h, {"cup"})), UserError);
  EXPECT_THROW(viewer.renew_token(get_time(), issue_viewer_token(PublisherKey{Secret{9}}, 8, 0, {"league"})),
               UserError);
  viewer.renew_token(get_time(), make_token(8, 1s));
  advance_time(10s);
  EXPECT_THAT(get_viewer().renewal_errors, ElementsAre(HasSubstr("has expired")));
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a{14,}"));
}

TEST_F(StreamSwitchTest, SwitchUsesANewTokenOnlyOnceItIsAccepted) {
  Viewer& viewer = watch_first_stream();
  viewer.renew_token(get_time(), make_token(8, 1h, {"league", "cup"}));
  EXPECT_THROW(viewer.switch_stream(get_time(), "cup/c"), UserError);
  advance_time(100ms);
  viewer.switch_stream(get_time(), "cup/c");
  advance_time(5s);
  EXPECT_THAT(get_viewer().renewal_errors, ElementsAre(""));
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a+c{4,}"));
}

TEST_F(StreamSwitchTest, ListDuringARenewalUsesTheTokenThatResults) {
  Viewer& viewer = watch_first_stream();
  for (const Duration expiry_time : {Duration{1s}, Duration{1h}}) {
    viewer.renew_token(get_time(), make_token(8, expiry_time, {"league", "cup"}));
    viewer.request_stream_list(get_time());
    advance_time(4s);
  }
  EXPECT_THAT(get_viewer().renewal_errors, ElementsAre(HasSubstr("has expired"), ""));
  EXPECT_THAT(get_viewer().stream_lists,
              ElementsAre(Field(&StreamListEvent::streams, SizeIs(2)), Field(&StreamListEvent::streams, SizeIs(3))));
}

TEST_F(StreamSwitchTest, RenewalDuringAnOutageOutlivesTheExpiryOfThePreviousToken) {
  constexpr int kViewerCount = 12;
  std::vector<Viewer*> viewers(kViewerCount);
  for (int index = 0; index < kViewerCount; ++index)
    viewers[index] = &start_viewer(kViewerPort + index, {3}, select_stream(make_token(10 + index, 25s), "league/a"));
  advance_time(5s);
  const auto change_links = [&](const auto& change_link) {
    for (int index = 0; index < kViewerCount * kSeederCount; ++index)
      change_link(kViewerPort + index / kSeederCount, 1 + index % kSeederCount);
  };
  change_links([&](int viewer_port, int seeder_port) { block_link(viewer_port, seeder_port); });
  for (int index = 0; index < kViewerCount; ++index) {
    viewers[index]->request_stream_list(get_time());
    advance_time(400ms);
    viewers[index]->renew_token(get_time(), make_token(100 + index));
  }
  advance_time(22s);
  change_links([&](int viewer_port, int seeder_port) { unblock_link(viewer_port, seeder_port); });
  advance_time(15s);
  for (int index = 0; index < kViewerCount; ++index) {
    const Observations& viewer = get_observations(kViewerPort + index);
    EXPECT_EQ(viewer.exit_error, std::nullopt);
    EXPECT_THAT(viewer.renewal_errors, ElementsAre(""));
    EXPECT_THAT(viewer.stream_lists, ElementsAre(Field(&StreamListEvent::streams, SizeIs(2))));
    EXPECT_THAT(viewer.played_labels, MatchesRegex("a{14,}"));
  }
}

TEST_F(StreamSwitchTest, RenewalToATokenAtItsLimitEndsTheEarlierViewerOfThatToken) {
  Viewer& viewer = watch_first_stream();
  start_viewer(kViewerPort + 1, {3}, select_stream(make_token(8), "league/a"));
  advance_time(5s);
  viewer.renew_token(get_time(), make_token(8));
  advance_time(20s);
  EXPECT_EQ(get_viewer().exit_error, std::nullopt);
  EXPECT_THAT(get_observations(kViewerPort + 1).exit_error, Optional(HasSubstr("more viewers than its limit")));
}

class ScopedRevocationTest : public StreamSwitchTest {
 protected:
  // An issuer key for `league` revokes the ID 8.
  ScopedRevocationTest() {
    const RevocationMessage message{.kind = RevocationMessage::Kind::kSubmission,
                                    .revocation = sign_revocation(key_, std::array<std::uint64_t, 1>{8})};
    MessageBuffer buffer;
    seeders_[1]->receive_datagram(
        get_time(), {make_endpoint(kPublisherPort), encode_message(message, {key_.submission_key}, buffer)});
    advance_time(3s);
  }

  StreamListEvent fetch_list(const std::vector<std::string>& prefixes) {
    start_viewer(kViewerPort, {3}, make_token(8, 1h, prefixes)).request_stream_list(get_time());
    advance_time(4s);
    return get_viewer().stream_lists.at(0);
  }

  IssuerKey key_ = derive_issuer_key(kKey, {"league"});
};

TEST_F(ScopedRevocationTest, ListHasOnlyTheStreamsForWhichTheTokenIsValid) {
  for (const std::vector<std::string>& prefixes :
       {std::vector<std::string>{"league"}, {"league/a"}, {"league/later"}, {"league/a", "league/b"}})
    EXPECT_THAT(fetch_list(prefixes).error, HasSubstr("was revoked")) << prefixes.front();
  EXPECT_THAT(fetch_list({"league", "cup"}).streams, ElementsAre(Field(&StreamListEntry::name, "cup/c")));
}

TEST_F(ScopedRevocationTest, RenewalIsCheckedForTheStreamThatPlaysOrIsAwaited) {
  Viewer& viewer = watch_first_stream(make_token(7, 1h, {"league", "cup"}));
  for (const char* name : {"league/a", "league/later", "cup/c"}) {
    viewer.switch_stream(get_time(), "cup/c");
    viewer.renew_token(get_time(), make_token(8, 1h, {"league", "cup"}));
    viewer.switch_stream(get_time(), name);
    advance_time(6s);
  }
  EXPECT_THAT(get_viewer().renewal_errors, ElementsAre(HasSubstr("was revoked"), HasSubstr("was revoked"), ""));
  EXPECT_THAT(get_viewer().played_labels, MatchesRegex("a{9,}c{5,}"));
}

}  // namespace
}  // namespace braidcast
