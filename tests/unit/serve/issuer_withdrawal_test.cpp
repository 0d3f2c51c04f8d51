// An issuer key is withdrawn by its ID.
#include <gmock/gmock.h>

#include "gossip_pool.h"

namespace braidcast {
namespace {

IssuerKey make_key(IssuerId id) { return parse_issuer_key(format_key(derive_issuer_key(kGossipKey, {""}, id))); }

Revocation revoke_id(IssuerId signer_id, std::uint64_t id) {
  return decode_revocation(encode_revocation(sign_revocation(make_key(signer_id), {&id, 1}))).value();
}

class IssuerWithdrawalTest : public testing::Test {
 protected:
  // As the holder of an issuer key can send it.
  void send_message(const RevocationMessage& message) {
    MessageBuffer buffer;
    get_exchange().receive_datagram(pool_.now,
                                    {{.port = 999}, encode_message(message, {make_key(1).submission_key}, buffer)});
  }
  void submit_revocation(const Revocation& revocation) {
    send_message({.kind = RevocationMessage::Kind::kSubmission, .revocation = revocation});
  }
  RevocationExchange& get_exchange() { return *pool_.peers[1].exchange; }
  bool is_refused(const ViewerToken& token) {
    const auto ids = pool_.peers[2].exchange->get_log().get_token_ids();
    return ids && ids->has_token(parse_viewer_token(format_key(token)).credential.claims, "");
  }

  GossipPool pool_{4, /*seed=*/1};
};

TEST_F(IssuerWithdrawalTest, EndsOnlyTheTokensOfThatKey) {
  submit_revocation(revoke_id(kWithdrawalIssuerId, 0));
  pool_.measure_convergence(1);
  EXPECT_TRUE(is_refused(issue_viewer_token(make_key(0), 9, 0)));
  EXPECT_FALSE(is_refused(issue_viewer_token(make_key(1), 0, 0)));
  EXPECT_FALSE(is_refused(issue_viewer_token(kGossipKey, 0, 0)));
  EXPECT_FALSE(is_refused(issue_viewer_token(parse_issuer_key(format_key(kGossipKey)), 0, 0)));
}

TEST_F(IssuerWithdrawalTest, WithdrawnKeyRevokesNothingMoreAndItsEarlierRevocationsLast) {
  submit_revocation(revoke_id(1, 7));
  submit_revocation(revoke_id(kWithdrawalIssuerId, 1));
  const Revocation late_revocation = revoke_id(1, 8);
  submit_revocation(late_revocation);
  send_message({.kind = RevocationMessage::Kind::kEntry, .revocation = late_revocation});
  submit_revocation(revoke_id(2, 9));
  pool_.measure_convergence(3);
  for (const std::uint64_t id : {7, 8, 9}) EXPECT_EQ(is_refused(issue_viewer_token(make_key(2), id, 0)), id != 8) << id;
}

TEST_F(IssuerWithdrawalTest, IssuerCannotClaimAnotherId) {
  IssuerKey key = make_key(1);
  key.certificate.issuer_id = kWithdrawalIssuerId;
  const std::uint64_t id = 2;
  submit_revocation(sign_revocation(key, {&id, 1}));
  EXPECT_EQ(pool_.get_count(1), 0);

  for (const IssuerId claimed_id : {0, 1, 2}) {
    key.certificate.issuer_id = claimed_id;
    const Credential credential = issue_viewer_token(key, 9, 0).credential;
    EXPECT_EQ(derive_credential(derive_seeder_key(kGossipKey), credential.claims).secret == credential.secret,
              claimed_id == 1);
  }
}

TEST_F(IssuerWithdrawalTest, FullLogTakesAWithdrawal) {
  RevocationLog log(derive_seeder_key(kGossipKey).publisher_public_key, nullptr);
  EXPECT_FALSE(log.add_revocation(revoke_id(1, 7), /*max_count=*/0));
  EXPECT_TRUE(log.add_revocation(revoke_id(kWithdrawalIssuerId, 1), /*max_count=*/0));
}

}  // namespace
}  // namespace braidcast
