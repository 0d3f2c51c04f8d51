#include <gtest/gtest.h>

#include "protocol/keys.h"

namespace braidcast {
namespace {

constexpr PublisherKey kKey{{1}};

TEST(IssuerKeyTest, IssuesTokensThatTheSeederKeyVerifiesOnlyWithTheirOwnClaims) {
  const IssuerKey key = parse_issuer_key(format_key(derive_issuer_key(kKey)));
  const ViewerToken token = parse_viewer_token(format_key(issue_viewer_token(key, 5, 6, kMaxViewerLimit)));
  EXPECT_EQ(token.content_secret, derive_content_secret(kKey));
  Claims claims = token.credential.claims;
  EXPECT_EQ(claims, (Claims{Claims::Role::kViewer, 5, 6, true, kMaxViewerLimit}));
  EXPECT_EQ(derive_credential(derive_seeder_key(kKey), claims).secret, token.credential.secret);
  claims.viewer_limit = 0;
  EXPECT_NE(derive_credential(derive_seeder_key(kKey), claims).secret, token.credential.secret);
}

TEST(IssuerKeyTest, HoldsNoSecretOfAPublisherASeederOrAnOperator) {
  const IssuerKey key = derive_issuer_key(kKey);
  const SeederKey seeder_key = derive_seeder_key(kKey);
  for (const Secret& secret : {key.issuer_secret, key.content_secret, key.signer_seed}) {
    EXPECT_NE(secret, kKey.master_secret);
    EXPECT_NE(Signer(secret).get_public_key(), seeder_key.publisher_public_key);
    for (const Claims& claims :
         {Claims{}, Claims{Claims::Role::kSeeder}, Claims{.role = Claims::Role::kSeeder, .is_issued = true}}) {
      EXPECT_NE(derive_credential(SeederKey{.pool_secret = secret}, claims).secret,
                derive_credential(seeder_key, claims).secret);
    }
  }
}

}  // namespace
}  // namespace braidcast
