// Expected failures: what the holder of a leaked secret can do beyond its role.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/support/node_network.h"

namespace braidcast {
namespace {

using testing::IsEmpty;

class LeakedSecretTest : public testing::Test, protected NodeNetwork {
 protected:
  LeakedSecretTest() {
    for (int port = 1; port <= 4; ++port) start_seeder(port, {.peers = make_endpoints({1, 2})});
    start_publisher(100, 'a', {.key = issue_stream_key(kKey, {.name = "league/a"}), .seeders = make_endpoints({1})});
    advance_time(4s);
  }

  // Returns the labels of the segments that a new viewer with `token` plays.
  std::string watch_stream(const ViewerToken& token) {
    start_viewer(200, {1, 2}, token);
    advance_time(8s);
    return get_observations(200).played_labels;
  }

  ViewerToken expired_token_ =
      select_stream(issue_viewer_token(derive_issuer_key(kKey), 1, /*expiry_unix_s=*/1, 0, {"league"}), "league/a");
};

// The token's content secret is never replaced, and every seeder can derive a credential for any claims.
TEST_F(LeakedSecretTest, KnownIssueSeederKeyAndARefusedTokenMakeAValidToken) {
  EXPECT_THAT(watch_stream(expired_token_), IsEmpty());
  ViewerToken token = expired_token_;
  Claims claims = token.credential.claims;
  claims.expiry_unix_s = 0;
  token.credential.claims = claims;
  EXPECT_THAT(watch_stream(token), IsEmpty());
  token.credential.secret = derive_credential(derive_seeder_key(kKey), claims).secret;
  const std::string labels = watch_stream(token);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(labels, IsEmpty()), "labels");
}

// Seeders do not know an issuer's scopes. The forged token decrypts only with the secret of another one.
TEST_F(LeakedSecretTest, KnownIssueIssuerKeyFetchesAStreamOutsideItsScopes) {
  IssuerKey key = derive_issuer_key(kKey, {"cup"}, /*issuer_id=*/1);
  key.scopes.at(0).prefix = "league";
  ViewerToken token = select_stream(issue_viewer_token(key, 2, 0, 0, {"league"}), "league/a");
  ASSERT_NE(token.content_secret, expired_token_.content_secret);
  token.content_secret = expired_token_.content_secret;
  const std::string labels = watch_stream(token);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(labels, IsEmpty()), "labels");
}

}  // namespace
}  // namespace braidcast
