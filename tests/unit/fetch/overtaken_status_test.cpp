#include "support/sample_segment.h"
#include "unit/viewer/viewer_fixture.h"

namespace braidcast {
namespace {

class OvertakenStatusTest : public ViewerFixture {
 protected:
  void handle_edge(TimePoint /*now*/, const SegmentDescriptor& descriptor) override { edges.push_back(descriptor); }

  std::vector<SegmentDescriptor> edges;
};

TEST_F(OvertakenStatusTest, StillAnnouncesItsEdge) {
  const Signer signer = derive_signer(sample::kPublisherKey);
  ViewerFetcher viewer_fetcher({.verifier = Verifier(signer.get_public_key())}, output, *this);
  const ConnectionOffer offer = make_offer(kStartTime, 1);
  viewer_fetcher.add_sender(kStartTime, offer, DataRate::from_mbps(1));
  const MessageKey key = derive_connection_key(Credential{}, offer.nonce, offer.connection_id);
  IngestRecord record{sample::kDescriptor};
  sign_record(record, signer);
  for (const Status& status : {Status{.sequence = 2, .omits_edge = true},
                               Status{.sequence = 1, .edge = {record.descriptor.segment}, .ingest_record = record}}) {
    MessageBuffer buffer;
    viewer_fetcher.receive_datagram(kStartTime, {offer.endpoint, encode_message(status, key, buffer)});
  }
  EXPECT_THAT(edges, testing::ElementsAre(sample::kDescriptor));
}

TEST_F(OvertakenStatusTest, SenderThatContinuesLongAfterItsRemovalStillAnnouncesItsEdge) {
  const Signer signer = derive_signer(sample::kPublisherKey);
  ViewerFetcher viewer_fetcher({.verifier = Verifier(signer.get_public_key())}, output, *this);
  TimePoint now = kStartTime;
  for (int index = 1; index <= 12; ++index, now += 5s) {
    viewer_fetcher.add_sender(now, make_offer(now, index), DataRate::from_mbps(1));
    viewer_fetcher.remove_sender(now, make_offer(now, index).endpoint);
  }
  const ConnectionOffer offer = make_offer(kStartTime, 1);
  IngestRecord record{sample::kDescriptor};
  sign_record(record, signer);
  const Status status{.sequence = 1, .edge = {record.descriptor.segment}, .ingest_record = record};
  const MessageKey key = derive_connection_key(Credential{}, offer.nonce, offer.connection_id);
  MessageBuffer buffer;
  viewer_fetcher.receive_datagram(now, {offer.endpoint, encode_message(status, key, buffer)});
  EXPECT_THAT(edges, testing::ElementsAre(sample::kDescriptor));
}

}  // namespace
}  // namespace braidcast
