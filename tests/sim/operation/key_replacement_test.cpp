// A stream's key is replaced while viewers watch.
#include <gmock/gmock.h>

#include "serve/revocation_log.h"
#include "sim/support/node_network.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr int kPublisherPort = 100;
constexpr int kViewerPort = 200;

// Gives a starting seeder revocations, which it passes on.
struct RevocationList : RevocationStorage {
  std::vector<RevocationPointer> load_revocations() override { return revocations; }
  void save_revocation(RevocationPointer /*revocation*/) override {}
  std::uint64_t request_sync() override { return 0; }
  [[nodiscard]] std::uint64_t get_finished_sync() const override { return 0; }
  std::vector<RevocationPointer> revocations;
};

// The parameter is the number of seeders. A viewer of a small pool has no spare seeder to probe.
class KeyReplacementTest : public testing::TestWithParam<int>, protected RevocationList, protected NodeNetwork {
 protected:
  KeyReplacementTest() {
    for (int port = 1; port <= GetParam(); ++port)
      seeders_[port] = &start_seeder(port, {.peers = make_endpoints({1, 2})});
    first_seeder_ = seeders_[1];
    keys_.push_back(issue_stream_key(kKey, {.name = "league/a", .id = 5}));
    publish_stream(0);
    advance_time(3s);
    watch_stream(0);
    advance_time(8s);
  }

  void publish_stream(int key_index, int port_offset = 0) {
    start_publisher(kPublisherPort + key_index + port_offset, 'a',
                    {.key = keys_.at(key_index), .seeders = make_endpoints({1, 2})});
  }
  void watch_stream(int index) {
    viewer_ =
        &start_viewer(kViewerPort + index, {3}, select_stream(issue_viewer_token(kKey, 1, 0, {"league"}), "league/a"));
  }
  void start_replacement(Duration duration = 30s) {
    StreamCertificate certificate{.name = "league/a", .issue_unix_ms = keys_.size()};
    certificate.set_replaced_key(keys_.back().certificate.value());
    keys_.push_back(parse_stream_key(format_key(issue_stream_key(kKey, certificate))));
    publish_stream(static_cast<int>(keys_.size()) - 1);
    advance_time(duration);
  }
  void revoke_key(int key_index) {
    const std::uint64_t id = keys_.at(key_index).certificate.value().get_key().revocation_id;
    revocations.push_back(std::make_shared<Revocation>(sign_revocation(derive_issuer_key(kKey), {&id, 1})));
    start_seeder(50 + key_index, {.revocation_storage = this, .peers = make_endpoints({1, 2})});
  }
  void expect_no_skip(int viewer_index) {
    const Observations& viewer = get_observations(kViewerPort + viewer_index);
    const std::size_t played_count = viewer.played_labels.size();
    advance_time(5s);
    EXPECT_EQ(viewer.played_labels.size(), played_count + 5) << viewer.log;
    EXPECT_EQ(viewer.skipped_count, 0) << viewer.log;
    EXPECT_THAT(viewer.log, testing::Not(HasSubstr("corrupt")));
  }
  bool accepts_epoch(const StreamKey& key) {
    EpochRecord record{.epoch = first_seeder_->get_statistics().streams.at(0).epoch + 1000};
    sign_record(record, derive_signer(key));
    MessageBuffer buffer;
    const ByteView notice = encode_message(Notice{record}, derive_control_key(derive_seeder_key(key)), buffer);
    first_seeder_->receive_datagram(get_time(), {make_endpoint(kPublisherPort + 1), notice});
    return first_seeder_->get_statistics().streams.at(0).epoch == record.epoch;
  }

  std::map<int, Seeder*> seeders_;
  Seeder* first_seeder_;
  Viewer* viewer_ = nullptr;  // The latest.
  std::vector<StreamKey> keys_;
};

TEST_P(KeyReplacementTest, TwoReplacementsInARowCostNoSkip) {
  for (int index = 0; index < 2; ++index) {
    start_replacement();
    watch_stream(1 + index);
    advance_time(5s);
    EXPECT_EQ(get_observations(kPublisherPort + index + 1).published_count, 0);
    kill_node(kPublisherPort + index);
    advance_time(35s);
    revoke_key(index);
    advance_time(40s);
  }
  for (int index = 0; index < 3; ++index) expect_no_skip(index);
}

TEST_P(KeyReplacementTest, OldPublisherIsAStandbyUntilItsKeyIsRevoked) {
  start_replacement();
  kill_node(kPublisherPort);
  advance_time(5s);
  publish_stream(0);
  advance_time(10s);
  EXPECT_EQ(get_observations(kPublisherPort).published_count, 0);
  kill_node(kPublisherPort + 1);
  advance_time(5s);
  EXPECT_GT(get_observations(kPublisherPort).published_count, 0);
  expect_no_skip(0);
}

TEST_P(KeyReplacementTest, RevokingTheActiveKeyMovesTheStreamToItsReplacement) {
  start_replacement();
  revoke_key(0);
  advance_time(45s);
  EXPECT_THAT(get_observations(kPublisherPort).exit_error, Optional(HasSubstr("was revoked")));
  expect_no_skip(0);

  kill_node(kPublisherPort + 1);
  publish_stream(0, 10);
  advance_time(10s);
  EXPECT_THAT(get_observations(kPublisherPort + 10).exit_error, Optional(HasSubstr("was revoked")));
  EXPECT_EQ(get_observations(kPublisherPort + 10).published_count, 0);
}

TEST_P(KeyReplacementTest, WithdrawnKeySignsNothingThatASeederAccepts) {
  start_replacement();
  revoke_key(0);
  advance_time(37s);
  EXPECT_FALSE(accepts_epoch(keys_[0]));
  EXPECT_TRUE(accepts_epoch(keys_[1]));
}

TEST_P(KeyReplacementTest, RestartedSeederAcceptsARevokedKeyForAsLongAsItsPeers) {
  start_replacement();
  kill_node(kPublisherPort);
  advance_time(2s);
  revoke_key(0);
  advance_time(2s);
  const auto restart_seeder = [&] {
    first_seeder_ = &start_seeder(1, {.revocation_storage = this, .peers = make_endpoints({1, 2})});
    advance_time(5s);
  };
  restart_seeder();
  EXPECT_GE(first_seeder_->get_statistics().streams.at(0).stored_segment_count, 29);
  advance_time(30s);
  restart_seeder();
  EXPECT_FALSE(accepts_epoch(keys_[0]));
}

TEST_P(KeyReplacementTest, PublisherLearnsOfTheReplacementWithoutItsBootstrapSeeders) {
  start_seeder(40, {.peers = make_endpoints({1, 2})});
  start_publisher(kPublisherPort, 'a', {.key = keys_[0], .seeders = make_endpoints({40})});
  advance_time(5s);
  kill_node(40);
  start_replacement();
  for (int port = 1; port <= GetParam(); ++port) block_link(kPublisherPort, port);
  advance_time(3s);
  for (int port = 1; port <= GetParam(); ++port) unblock_link(kPublisherPort, port);
  advance_time(6s);
  EXPECT_GT(get_observations(kPublisherPort + 1).published_count, 0);
  kill_node(kPublisherPort + 1);
  advance_time(8s);
  const std::size_t played_count = get_observations(kViewerPort).played_labels.size();
  advance_time(5s);
  EXPECT_EQ(get_observations(kViewerPort).played_labels.size(), played_count + 5);
}

TEST_P(KeyReplacementTest, KeyThatSignsBeforeViewersKnowItMakesNoSeederCorrupt) {
  // They ask for the certificate at different times.
  for (int index = 1; index < 8; ++index) {
    watch_stream(index);
    advance_time(1500ms);
  }
  for (int index = 0; index < 3; ++index) {
    start_replacement(3s);
    kill_node(kPublisherPort + index);
    advance_time(7s);
  }
  EXPECT_EQ(viewer_->get_statistics().corrupt_packet_count, 0);
  for (int port = 1; port <= GetParam(); ++port)
    EXPECT_EQ(seeders_[port]->get_statistics().server.corruption_report_count, 0);
  expect_no_skip(0);
}

TEST_P(KeyReplacementTest, RevokingAnUnusedReplacementKeepsTheWindowAndAllowsAnother) {
  start_replacement(5s);
  revoke_key(1);
  advance_time(8s);
  EXPECT_THAT(get_observations(kPublisherPort + 1).exit_error, Optional(HasSubstr("was revoked")));
  EXPECT_THAT(get_observations(1).log, testing::Not(HasSubstr("removed from the catalog")));
  EXPECT_FALSE(accepts_epoch(keys_[1]));

  keys_.push_back(keys_[0]);
  start_replacement(5s);
  for (int port = 1; port <= GetParam(); ++port) block_link(kPublisherPort, port);
  block_link(kPublisherPort, 51);
  advance_time(3s);
  for (int port = 1; port <= GetParam(); ++port) unblock_link(kPublisherPort, port);
  advance_time(6s);
  EXPECT_GT(get_observations(kPublisherPort + 3).published_count, 0);
  kill_node(kPublisherPort + 3);
  advance_time(5s);
  expect_no_skip(0);
}

INSTANTIATE_TEST_SUITE_P(PoolSizes, KeyReplacementTest, testing::Values(4, 12));

}  // namespace
}  // namespace braidcast
