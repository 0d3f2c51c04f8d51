#include <gmock/gmock.h>

#include <set>

#include "common/error.h"
#include "protocol/stream_verifier.h"
#include "protocol/token_messages.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

using sample::kPublisherKey;
using testing::HasSubstr;
using testing::ThrowsMessage;

StreamKey make_stream_key(const std::string& name, std::uint64_t id = 1) {
  return parse_stream_key(format_key(issue_stream_key(kPublisherKey, {name, id, 2, 3})));
}

ViewerToken make_token(const std::vector<std::string>& issuer_prefixes, const std::vector<std::string>& prefixes) {
  const IssuerKey key = parse_issuer_key(format_key(derive_issuer_key(kPublisherKey, issuer_prefixes)));
  return parse_viewer_token(format_key(issue_viewer_token(key, 1, 2, 3, prefixes)));
}

TEST(StreamNameTest, AcceptsOnlyPathsThatNeedNoEscaping) {
  for (const char* name : {"a", "league/match17", "Cup-2027/semi_final.1/7"}) EXPECT_TRUE(is_valid_stream_name(name));
  for (const char* name : {"", "/", "/a", "a/", "a//b", "a/../b", ".", "-a", "a b", "a,b", "a\n", "*", "\xC3\xA4"})
    EXPECT_FALSE(is_valid_stream_name(name)) << name;
  EXPECT_TRUE(is_valid_stream_name(std::string(kMaxStreamNameSize, 'a')));
  EXPECT_THAT([] { validate_stream_name("--stream", std::string(97, 'a')); },
              ThrowsMessage<UserError>(HasSubstr("--stream has a name of 97 bytes; expected at most 96")));
}

TEST(StreamNameTest, NumberIsThePrefixOfTheSha256) {
  EXPECT_EQ(compute_stream_number(""), kDefaultStream);
  EXPECT_EQ(compute_stream_number("abc"), 0xBF1678BA);
}

TEST(StreamKeyTest, SeedersDeriveTheKeysOfTheStreamFromItsCertificate) {
  const StreamKey key = make_stream_key("league/match17");
  const SeederKey pool_key = derive_seeder_key(kPublisherKey);
  ASSERT_TRUE(verify_record(key.certificate.value(), make_verifier(pool_key)));
  const SeederKey seeder_key = derive_stream_seeder_key(pool_key, key.certificate.value());
  EXPECT_EQ(derive_control_key(seeder_key), derive_control_key(derive_seeder_key(key)));
  const Claims claims{Claims::Role::kSeeder};
  EXPECT_EQ(derive_handshake_key(derive_credential(seeder_key, claims)),
            derive_handshake_key(derive_credential(derive_seeder_key(key), claims)));
  const ViewerToken token = select_stream(make_token({""}, {"league"}), "league/match17");
  EXPECT_EQ(derive_handshake_key(derive_credential(seeder_key, token.credential.claims)),
            derive_handshake_key(token.credential));
}

TEST(StreamKeyTest, SharesNoSecretWithThePoolOrAnotherStream) {
  std::set<Secret> secrets{kPublisherKey.master_secret};
  for (const StreamKey& key : {StreamKey(kPublisherKey), make_stream_key("league"), make_stream_key("league/1"),
                               make_stream_key("league/2")}) {
    for (const Secret& secret : {key.signer_seed, key.stream_secret, key.content_secret})
      EXPECT_TRUE(secrets.insert(secret).second);
  }
  // The key of the stream "league" is not the scope "league".
  EXPECT_FALSE(secrets.contains(make_token({""}, {"league"}).scopes.at(0).secret));
}

TEST(StreamKeyTest, CannotCertifyAStreamOrIssueAToken) {
  const StreamKey key = make_stream_key("league/1");
  const SeederKey pool_key = derive_seeder_key(kPublisherKey);
  StreamCertificate forged = key.certificate.value();
  forged.name = "league/2";
  EXPECT_FALSE(verify_record(forged, make_verifier(pool_key)));
  sign_record(forged, Signer(key.signer_seed));
  EXPECT_FALSE(verify_record(forged, make_verifier(pool_key)));

  const SeederKey seeder_key = derive_stream_seeder_key(pool_key, key.certificate.value());
  for (const bool is_issued : {false, true}) {
    const Claims claims{.is_issued = is_issued, .scopes = {1}};
    EXPECT_NE(derive_credential(derive_seeder_key(key), claims).secret, derive_credential(seeder_key, claims).secret);
  }
  EXPECT_THAT([&] { parse_issuer_key(format_key(key)); }, ThrowsMessage<UserError>(HasSubstr("this is a stream key")));
}

TEST(StreamKeyTest, ReplacementKeepsOnlyTheContentSecret) {
  const StreamKey first = make_stream_key("league/1", 1);
  const StreamKey second = make_stream_key("league/1", 2);
  EXPECT_EQ(first.content_secret, second.content_secret);
  EXPECT_NE(first.signer_seed, second.signer_seed);
  EXPECT_NE(first.stream_secret, second.stream_secret);
}

bool accepts_key(const Verifier& verifier, const StreamKey& key) {
  EpochRecord record;
  sign_record(record, Signer(key.signer_seed, verifier.get_stream()));
  return verify_record(record, verifier);
}

TEST(StreamVerifierTest, AcceptsOnlyKeysThatThePoolHasCertifiedForItsStream) {
  StreamVerifier verifier(select_stream(make_token({""}, {"league"}), "league/1"));
  const Verifier copy = verifier.get_verifier();  // NOLINT(performance-unnecessary-copy-initialization)
  for (const StreamKey& other : {make_stream_key("league/2"), issue_stream_key({{9}}, {"league/1", 1})}) {
    verifier.add_certificate(other.certificate);
    EXPECT_FALSE(accepts_key(copy, other));
  }
  const StreamKey key = make_stream_key("league/1");
  EXPECT_FALSE(accepts_key(copy, key));
  verifier.add_certificate(key.certificate);
  EXPECT_TRUE(accepts_key(copy, key));

  StreamVerifier default_verifier(make_token({""}, {""}));
  default_verifier.add_certificate(key.certificate);
  EXPECT_FALSE(accepts_key(default_verifier.get_verifier(), key));
}

TEST(StreamVerifierTest, OldCertificatesDoNotDisplaceTheLatestOnes) {
  StreamVerifier verifier(select_stream(make_token({""}, {"a"}), "a"));
  const auto make_key = [](std::uint64_t time) { return issue_stream_key(kPublisherKey, {"a", time, time}); };
  for (const int time : {5, 6, 1, 2, 3, 4, 1}) verifier.add_certificate(make_key(time).certificate);
  for (int time = 1; time <= 6; ++time) EXPECT_EQ(accepts_key(verifier.get_verifier(), make_key(time)), time > 2);
}

TEST(ScopeTest, TokenDecryptsExactlyTheStreamsThatItsClaimsCover) {
  const std::vector<std::pair<std::vector<std::string>, std::set<std::string>>> cases{
      {{}, {""}},
      {{""}, {"", "league", "league/1", "league/1/a", "league/10", "leagues", "cup/1"}},
      {{"league"}, {"league", "league/1", "league/1/a", "league/10"}},
      {{"league/1", "cup"}, {"league/1", "league/1/a", "cup/1"}}};
  for (const auto& [prefixes, covered_names] : cases) {
    const ViewerToken token = make_token({""}, prefixes);
    EXPECT_EQ(token.default_content_secret == Secret{}, !covered_names.contains(""));
    for (const std::string& name : cases[1].second) {
      SCOPED_TRACE(testing::PrintToString(prefixes) + name);
      EXPECT_EQ(token.credential.claims.covers_stream(name), covered_names.contains(name));
      if (covered_names.contains(name)) {
        EXPECT_EQ(select_stream(token, name).content_secret,
                  (name.empty() ? StreamKey(kPublisherKey) : make_stream_key(name)).content_secret);
      } else {
        EXPECT_THAT([&] { select_stream(token, name); }, ThrowsMessage<UserError>(HasSubstr("does not cover")));
      }
    }
  }
}

TEST(ScopeTest, ChangedScopesInvalidateTheCredential) {
  const Credential credential = make_token({""}, {"league"}).credential;
  for (const ScopeHashes& scopes : {ScopeHashes{}, ScopeHashes{1}, ScopeHashes{1, {compute_stream_number("cup")}}}) {
    Claims claims = credential.claims;
    claims.scopes = scopes;
    EXPECT_NE(derive_credential(derive_seeder_key(kPublisherKey), claims).secret, credential.secret);
  }
}

TEST(ScopeTest, IssuerKeyIssuesOnlyWithinItsScopes) {
  EXPECT_EQ(select_stream(make_token({"league"}, {"league/1"}), "league/1").content_secret,
            make_stream_key("league/1").content_secret);
  EXPECT_EQ(derive_issuer_key(kPublisherKey, {"league"}).content_secret, Secret{});
  EXPECT_THAT([] { make_token({"league"}, {"cup"}); },
              ThrowsMessage<UserError>("the issuer key does not cover cup; it covers only the streams under league"));
  EXPECT_THROW(make_token({"league"}, {}), UserError);
  EXPECT_THROW(make_token({"league"}, {""}), UserError);
  EXPECT_THAT([] { make_token({}, {"cup"}); }, ThrowsMessage<UserError>(HasSubstr("only the default stream")));
}

TEST(ScopeTest, LargestTokenRoundTripsAndDetectsTruncation) {
  const std::vector prefixes(kMaxScopeCount, std::string(kMaxStreamNameSize, 'a'));
  const std::string text = format_key(make_token(prefixes, prefixes));
  for (std::size_t size = 0; size < text.size(); ++size)
    EXPECT_THROW(parse_viewer_token(text.substr(0, size)), UserError);
  EXPECT_THROW(parse_viewer_token(text + std::string(1000, 'A')), UserError);
}

}  // namespace
}  // namespace braidcast
