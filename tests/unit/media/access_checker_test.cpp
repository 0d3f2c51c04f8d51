#include "media/outputs/access_checker.h"

#include <gtest/gtest.h>

#include <map>

#include "serve/access_responder.h"

namespace braidcast {
namespace {

using enum AccessResult;

constexpr PublisherKey kKey{{1}};
constexpr std::uint64_t kUnixTimeS = 1'800'000'000;

// Three seeders answer at once.
class AccessCheckerTest : public testing::Test {
 protected:
  static ProvenCdnCredential prove_token(const ViewerToken& token, std::uint64_t expiry_s = kUnixTimeS + 1,
                                         std::string_view stream_name = {}) {
    const CdnCredential credential = derive_cdn_credential(token.credential, expiry_s, stream_name);
    return parse_cdn_credential(format_cdn_credential(add_scope_proofs(credential, token))).value();
  }
  static ProvenCdnCredential make_credential(std::uint64_t token_expiry_s = 0,
                                             const std::vector<std::string>& prefixes = {},
                                             const PublisherKey& key = kKey, std::uint64_t expiry_s = kUnixTimeS + 1) {
    const ViewerToken token =
        issue_viewer_token(derive_issuer_key(key), /*token_id=*/7, token_expiry_s, /*viewer_limit=*/2, prefixes);
    return prove_token(token, expiry_s);
  }

  void revoke_token(std::uint64_t token_id) {
    ASSERT_TRUE(revocations_.add_revocation(sign_revocation(derive_issuer_key(kKey), {&token_id, 1})));
  }

  std::optional<AccessResult> check_access(const ProvenCdnCredential& credential) {
    std::vector<std::pair<Endpoint, Bytes>> answers = replayed_answers_;
    AccessChecker checker(origin_token_, derive_secret({}, std::to_string(++process_count_)),
                          [&](const Endpoint& seeder, ByteView query) {
                            if (!unix_times_by_port_.contains(seeder.port)) return;
                            MessageBuffer buffer;
                            const ByteView answer = answer_access_query(query, seeder_key_, revocations_,
                                                                        unix_times_by_port_[seeder.port] * 1s, buffer);
                            EXPECT_LT(answer.size(), query.size());
                            last_answer_ = answers.emplace_back(seeder, Bytes(answer.begin(), answer.end()));
                          });
    checker.set_seeders({{.port = 1}, {.port = 2}, {.port = 3}});
    checker.set_seeders({{.port = 4, .transport = Transport::kWebSocket}});  // The senders of a WebSocket origin.
    const std::uint64_t check_id = checker.begin_check({}, credential, origin_token_.stream_name);
    for (TimePoint now; now <= TimePoint{AccessChecker::kTimeout}; now += 5ms) {
      if (const auto outcome = checker.poll_check(now, check_id); outcome.is_final) return outcome.result;
      for (const auto& [source, payload] : std::exchange(answers, {})) checker.receive_datagram({source, payload});
    }
    ADD_FAILURE() << "the check has not ended by its timeout";
    return std::nullopt;
  }

  SeederKey seeder_key_ = derive_seeder_key(kKey);
  RevocationLog revocations_{seeder_key_.publisher_public_key, nullptr};
  ViewerToken origin_token_ = issue_viewer_token(kKey, /*token_id=*/1, /*expiry_unix_s=*/0, {""});
  std::map<int, std::uint64_t> unix_times_by_port_{{1, kUnixTimeS}, {2, kUnixTimeS}, {3, kUnixTimeS}};  // If it runs.
  std::pair<Endpoint, Bytes> last_answer_;
  std::vector<std::pair<Endpoint, Bytes>> replayed_answers_;
  int process_count_ = 0;
};

TEST_F(AccessCheckerTest, NamesEachCauseOfADenial) {
  EXPECT_EQ(check_access(make_credential()), kGranted);
  EXPECT_EQ(check_access(make_credential(kUnixTimeS + 1)), kGranted);
  EXPECT_EQ(check_access(make_credential(kUnixTimeS)), kExpiredToken);
  EXPECT_EQ(check_access(make_credential(0, {}, kKey, kUnixTimeS)), kExpiredCredential);
  EXPECT_EQ(check_access(make_credential(0, {}, PublisherKey{{2}})), kInvalidCredential);
  revoke_token(7);
  EXPECT_EQ(check_access(make_credential()), kRevokedToken);
}

TEST_F(AccessCheckerTest, GrantsOnlyTheStreamsOfTheToken) {
  EXPECT_EQ(check_access(make_credential(0, {"league"})), kStreamNotInToken);
  origin_token_ = select_stream(origin_token_, "league/match17");
  EXPECT_EQ(check_access(make_credential(0, {"league"})), kGranted);
  EXPECT_EQ(check_access(make_credential(0, {"cup"})), kStreamNotInToken);
  EXPECT_EQ(check_access(make_credential()), kStreamNotInToken);
}

TEST_F(AccessCheckerTest, CredentialForOneStreamOpensNoOther) {
  const ViewerToken token = issue_viewer_token(derive_issuer_key(kKey), 7, 0, 0, {"league"});
  const ProvenCdnCredential credential = prove_token(token, kUnixTimeS + 1, "league/a");
  origin_token_ = select_stream(origin_token_, "league/a");
  EXPECT_EQ(check_access(credential), kGranted);
  origin_token_ = select_stream(origin_token_, "league/b");
  EXPECT_EQ(check_access(credential), kInvalidCredential);
  EXPECT_EQ(check_access(prove_token(token, kUnixTimeS + 1, "league")), kInvalidCredential);
}

TEST_F(AccessCheckerTest, RefusesScopesThatTheIssuerKeyLacks) {
  const ViewerToken operator_token = origin_token_;
  for (const std::vector<std::string>& key_prefixes : {std::vector<std::string>{"cup"}, {"league/b"}, {}}) {
    for (const std::string prefix : {"", "league", "league/a"}) {
      IssuerKey key = derive_issuer_key(kKey, key_prefixes);
      key.scopes = {{prefix, key.scopes.empty() ? key.content_secret : key.scopes.front().secret}};
      const ViewerToken token = issue_viewer_token(key, 7, 0, 0, {prefix});
      origin_token_ = select_stream(operator_token, "league/a");
      EXPECT_EQ(check_access(prove_token(token)), kInvalidCredential) << prefix;
      EXPECT_EQ(check_access(prove_token(select_stream(token, "league/a"))), kInvalidCredential) << prefix;
      EXPECT_EQ(check_access({prove_token(token).credential}), kInvalidCredential) << prefix;
    }
  }
}

// An origin of 0.4.0 accepts no byte after the credential, not even a proof count of 0.
TEST_F(AccessCheckerTest, CredentialWithoutProofsHasNoProofCount) {
  const ProvenCdnCredential proven = make_credential();
  const std::string text = format_cdn_credential(proven);
  const std::size_t proof_byte_count = 1 + proven.scope_proofs.size() * sizeof(ProvenCdnCredential::ScopeProof);
  const std::string earlier_text = format_cdn_credential({proven.credential});
  EXPECT_EQ(earlier_text, text.substr(0, text.size() - 2 * proof_byte_count));
  EXPECT_FALSE(parse_cdn_credential(earlier_text));
  EXPECT_FALSE(parse_cdn_credential(earlier_text + "00"));
}

TEST_F(AccessCheckerTest, RefusesTheDefaultStreamToAnIssuerKeyThatDropsItsScopes) {
  IssuerKey key = derive_issuer_key(kKey, {"cup"});
  key.scopes.clear();
  EXPECT_EQ(check_access(prove_token(issue_viewer_token(key, 7, 0))), kInvalidCredential);
}

TEST_F(AccessCheckerTest, GrantsAWiderTokenThatProvesTheStreamOfTheOrigin) {
  const ViewerToken token = issue_viewer_token(derive_issuer_key(kKey), 7, 0, 0, {""});
  origin_token_ = issue_viewer_token(kKey, 1, 0);
  EXPECT_EQ(check_access(prove_token(token)), kGranted);
  origin_token_ = select_stream(issue_viewer_token(kKey, 1, 0, {"league/a"}), "league/a");
  EXPECT_EQ(check_access(prove_token(select_stream(token, "league/a"))), kGranted);
}

TEST_F(AccessCheckerTest, TokensOfThePublisherKeyNeedNoScopeProof) {
  for (const ViewerToken& token :
       {issue_viewer_token(kKey, 7, 0), issue_viewer_token(parse_issuer_key(format_key(kKey)), 7, 0)}) {
    EXPECT_TRUE(prove_token(token).scope_proofs.empty());
    EXPECT_EQ(check_access(prove_token(token)), kGranted);
  }
}

TEST_F(AccessCheckerTest, RefusesACredentialWithAnyChangedDigit) {
  ProvenCdnCredential proven = make_credential(kUnixTimeS + 1, {""});
  proven.scope_proofs.resize(1);  // Any intact one suffices.
  ASSERT_EQ(check_access(proven), kGranted);
  const std::string text = format_cdn_credential(proven);
  for (std::size_t index = 0; index < text.size(); ++index) {
    EXPECT_FALSE(parse_cdn_credential(text.substr(0, index)));
    const auto credential = parse_cdn_credential(std::string(text).replace(index, 1, text[index] == '2' ? "4" : "2"));
    EXPECT_TRUE(!credential || check_access(*credential) == kInvalidCredential) << "digit " << index;
  }
}

TEST_F(AccessCheckerTest, GrantsAccessDespiteAStoppedSeederAndAWrongClock) {
  unix_times_by_port_ = {{2, kUnixTimeS + 3600}, {3, kUnixTimeS}};
  for (int attempt = 0; attempt < 20; ++attempt) EXPECT_EQ(check_access(make_credential()), kGranted);
}

TEST_F(AccessCheckerTest, TakesTheDenialOfTheOnlyRunningSeeder) {
  unix_times_by_port_ = {{2, kUnixTimeS}};
  EXPECT_EQ(check_access(make_credential(kUnixTimeS)), kExpiredToken);
}

TEST_F(AccessCheckerTest, IgnoresTheAnswerToAnEarlierQuery) {
  ASSERT_EQ(check_access(make_credential()), kGranted);
  replayed_answers_ = {last_answer_};
  unix_times_by_port_.clear();
  EXPECT_EQ(check_access(make_credential()), std::nullopt);
}

TEST_F(AccessCheckerTest, SeedersAnswerOnlyAValidOperatorToken) {
  revoke_token(2);
  for (const ViewerToken& token :
       {issue_viewer_token(derive_issuer_key(kKey), 1, 0), issue_viewer_token(kKey, 2, 0),
        issue_viewer_token(kKey, 1, kUnixTimeS), issue_viewer_token(PublisherKey{{2}}, 1, 0)}) {
    origin_token_ = token;
    EXPECT_EQ(check_access(make_credential()), std::nullopt);
  }
}

}  // namespace
}  // namespace braidcast
