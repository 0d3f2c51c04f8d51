#include "seeder/catalog.h"

#include <gmock/gmock.h>

#include "protocol/keys.h"

namespace braidcast {
namespace {

class CatalogTest : public testing::Test {
 protected:
  CatalogTest() {
    new_certificate_.set_replaced_key(old_certificate_);
    new_certificate_.public_key = PublicKey{2};
  }

  StreamCertificate old_certificate_{.name = "league/a", .public_key = PublicKey{1}};
  StreamCertificate new_certificate_ = old_certificate_;
};

TEST_F(CatalogTest, AddressOutlastsTheRevocationOfEitherOfItsKeysInAnyOrderOfLeases) {
  const Endpoint endpoint = Endpoint::from_ipv4(1, 2);
  const std::array certificates{old_certificate_, new_certificate_};
  for (const int first_index : {0, 1}) {
    for (const int revoked_index : {0, 1}) {
      Catalog catalog;
      catalog.add_lease(TimePoint{1s}, {{certificates.at(first_index), endpoint}});
      catalog.add_lease(TimePoint{2s}, {{certificates.at(1 - first_index), endpoint}});
      EXPECT_THAT(catalog.get_streams().begin()->second.list_publishers(), testing::ElementsAre(endpoint));
      catalog.remove_certificates(
          [&](const StreamCertificate& each) { return each == certificates.at(revoked_index); });
      ASSERT_EQ(catalog.get_streams().size(), 1);
      const CatalogStream& stream = catalog.get_streams().begin()->second;
      EXPECT_THAT(stream.list_publishers(), testing::ElementsAre(endpoint));
      EXPECT_EQ(stream.certificate, certificates.at(1 - revoked_index));
    }
  }
}

TEST_F(CatalogTest, SavedCommitsOfBothKeysVerify) {
  const PublisherKey pool_key{Secret{7}};
  const StreamKey old_key = issue_stream_key(pool_key, {.name = "league/a", .id = 5});
  StreamCertificate certificate{.name = "league/a", .issue_unix_ms = 1};
  certificate.set_replaced_key(old_key.certificate.value());
  const StreamKey new_key = issue_stream_key(pool_key, certificate);
  for (const StreamKey& key : {old_key, new_key}) {
    Commit commit{.descriptor = {.segment = 1, .epoch = 1, .stream = certificate.get_stream()}};
    sign_record(commit, derive_signer(key));
    EXPECT_TRUE(verify_record(commit, make_verifier(derive_seeder_key(new_key))));
  }
}

}  // namespace
}  // namespace braidcast
