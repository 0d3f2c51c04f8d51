#include <gtest/gtest.h>

#include "fetch/viewer_fetcher.h"
#include "support/control_output.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

class StaleWelcomeTest : public testing::Test, public FetchObserver {
 protected:
  void handle_part(TimePoint /*now*/, const PartPointer& /*part*/) override {}
  void handle_commit(TimePoint /*now*/, const Commit& /*commit*/) override { ++commit_count; }
  void handle_edge(TimePoint /*now*/, const SegmentDescriptor& edge) override { edge_segment = edge.segment; }
  void handle_welcome(TimePoint /*now*/, const ConnectionOffer& /*offer*/, const Welcome& /*welcome*/) override {
    ADD_FAILURE() << "a Welcome for no recent Hello gave an offer";
  }

  void receive_welcome(const MessageKey& key, const SegmentDescriptor& descriptor = sample::kDescriptor) {
    const Welcome welcome{.upload_cap = DataRate::from_mbps(1),
                          .newest_commit = sample::seal_segment({}, descriptor).commit};
    MessageBuffer buffer;
    fetcher.receive_datagram(TimePoint{100s}, {Endpoint::from_ipv4(1, 7000), encode_message(welcome, key, buffer)});
  }

  int commit_count = 0;
  SegmentNumber edge_segment = 0;
  ControlOutput output;
  ViewerFetcher fetcher{{.verifier = Verifier(derive_signer(sample::kPublisherKey).get_public_key())}, output, *this};
};

TEST_F(StaleWelcomeTest, DeliversItsCommitOnlyWithAValidMac) {
  receive_welcome(MessageKey{{1}});
  EXPECT_EQ(commit_count, 0);
  receive_welcome(derive_handshake_key(Credential{}));
  EXPECT_EQ(commit_count, 1);
}

TEST_F(StaleWelcomeTest, AnnouncesACommitOfAnEarlierEpoch) {
  const MessageKey key = derive_handshake_key(Credential{});
  receive_welcome(key);
  receive_welcome(key, {.segment = 105, .epoch = 100});
  EXPECT_EQ(commit_count, 1);
  EXPECT_EQ(edge_segment, 105);
}

}  // namespace
}  // namespace braidcast
