#include "fetch/edge_verifier.h"

#include <gtest/gtest.h>

#include "support/sample_segment.h"

namespace braidcast {
namespace {

using sample::kDescriptor;

class EdgeVerifierTest : public testing::Test {
 protected:
  static Status make_status(const SegmentDescriptor& descriptor, const PublisherKey& key = sample::kPublisherKey) {
    IngestRecord record{descriptor};
    sign_record(record, derive_signer(key));
    return {.edge = {descriptor.segment}, .ingest_record = record};
  }
  std::optional<SegmentDescriptor> verify_edge(const Status& status) { return edges.verify_edge(status, verifier); }

  Verifier verifier{derive_signer(sample::kPublisherKey).get_public_key()};
  EdgeVerifier edges;
};

TEST_F(EdgeVerifierTest, RejectsAnEdgeWithoutItsOwnValidRecord) {
  EXPECT_EQ(verify_edge({.edge = {kDescriptor.segment}}), std::nullopt);
  EXPECT_EQ(verify_edge(make_status(kDescriptor, PublisherKey{{9}})), std::nullopt);
  Status status = make_status(kDescriptor);
  ++status.edge.segment;
  EXPECT_EQ(verify_edge(status), std::nullopt);
  status = make_status(kDescriptor);
  status.ingest_record.value().descriptor.ingest_time -= 1s;
  EXPECT_EQ(verify_edge(status), std::nullopt);
  EXPECT_EQ(edges.get_known_segment(), 0);
}

TEST_F(EdgeVerifierTest, NeedsNoRecordUpToTheKnownSegment) {
  EXPECT_EQ(verify_edge(make_status(kDescriptor)), kDescriptor);
  EXPECT_EQ(edges.get_known_segment(), kDescriptor.segment);
  EXPECT_EQ(verify_edge({.edge = {kDescriptor.segment}}), kDescriptor);
  EXPECT_EQ(verify_edge({.edge = {kDescriptor.segment + 1}}), std::nullopt);
}

TEST_F(EdgeVerifierTest, YieldsASegmentOfAnEarlierEpochOnlyWithItsRecord) {
  constexpr SegmentDescriptor kEarlierDescriptor{.segment = 105, .epoch = 100};
  verify_edge(make_status(kDescriptor));
  EXPECT_EQ(verify_edge({.edge = {kEarlierDescriptor.segment}}), kDescriptor);
  EXPECT_EQ(verify_edge(make_status(kEarlierDescriptor, PublisherKey{{9}})), std::nullopt);
  EXPECT_EQ(verify_edge(make_status(kEarlierDescriptor)), kEarlierDescriptor);
  EXPECT_EQ(edges.get_known_segment(), kDescriptor.segment);
}

}  // namespace
}  // namespace braidcast
