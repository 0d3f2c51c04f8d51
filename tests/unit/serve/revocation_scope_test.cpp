#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "serve/denials.h"
#include "serve/revocation_log.h"

namespace braidcast {
namespace {

class RevocationScopeTest : public testing::Test {
 protected:
  [[nodiscard]] IssuerKey make_key(const std::vector<std::string>& prefixes) const {
    return parse_issuer_key(format_key(derive_issuer_key(publisher_key_, prefixes)));
  }
  [[nodiscard]] bool is_revoked(std::string_view name) const { return log_.get_token_ids()->has_token_id(7, name); }

  PublisherKey publisher_key_{Secret{3}};
  RevocationLog log_{make_key({}).publisher_public_key, nullptr};
  std::vector<std::uint64_t> token_ids_{7};
};

TEST_F(RevocationScopeTest, AppliesOnlyToTheStreamsOfTheKeyAndMasksNoWiderRevocation) {
  ASSERT_TRUE(log_.add_revocation(sign_revocation(make_key({"league/a", "cup"}), token_ids_)));
  for (const char* name : {"league/a", "league/a/1", "cup/final"}) EXPECT_TRUE(is_revoked(name)) << name;
  for (const char* name : {"", "league", "league/ab"}) EXPECT_FALSE(is_revoked(name)) << name;
  const Revocation revocation = sign_revocation(make_key({""}), token_ids_);
  EXPECT_FALSE(log_.has_token_ids(revocation));
  ASSERT_TRUE(log_.add_revocation(revocation));
  EXPECT_TRUE(is_revoked("league/ab"));
}

TEST_F(RevocationScopeTest, KeyOfAnEarlierReleaseRevokesOnlyForTheDefaultStream) {
  const IssuerKey key = make_key({});
  token_ids_.resize(get_max_token_count(key), 8);
  ASSERT_TRUE(log_.add_revocation(decode_revocation(encode_revocation(sign_revocation(key, token_ids_))).value()));
  EXPECT_TRUE(is_revoked(""));
  EXPECT_FALSE(is_revoked("league/a"));
  EXPECT_EQ(log_.get_token_count(), 2);
  const Revocation revocation = sign_revocation(make_key({""}), token_ids_);
  EXPECT_FALSE(log_.has_token_ids(revocation));
  ASSERT_TRUE(log_.add_revocation(revocation));
  EXPECT_TRUE(is_revoked("league/a"));
}

// A server of 0.4.0 saves a submission only if it has an ID that no revocation without scopes has listed.
TEST_F(RevocationScopeTest, ServerOfVersion040SavesARevocationThatWidensOneOfTheDefaultStream) {
  for (const char* prefix : {"", "league"}) {
    std::set<std::uint64_t> listed_ids;
    for (const std::uint64_t token_id : {7, 8, 9}) {
      for (const IssuerKey& key : {make_key({}), make_key({prefix})}) {
        const Revocation revocation = sign_revocation(key, {&token_id, 1});
        const std::size_t previous_count = listed_ids.size();
        listed_ids.insert(revocation.token_ids.begin(), revocation.token_ids.end());
        EXPECT_GT(listed_ids.size(), previous_count) << prefix << token_id;
        EXPECT_TRUE(std::ranges::equal(revocation.get_revoked_ids(), std::array{token_id}));
      }
    }
  }
}

TEST_F(RevocationScopeTest, KnownIssueEditedKeyOfAnEarlierReleaseRevokesNamedStreams) {
  IssuerKey key = make_key({});
  key.scopes = {Scope{}};
  log_.add_revocation(sign_revocation(key, token_ids_));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(log_.get_token_ids() && is_revoked("league/a")), "is_revoked");
}

TEST_F(RevocationScopeTest, CountsEachTokenOnceInAnyOrder) {
  std::vector<std::vector<std::string>> scopes{{}, {""}, {"cup"}, {"league", "cup"}};
  do {
    RevocationLog log(make_key({}).publisher_public_key, nullptr);
    for (const auto& prefixes : scopes) {
      ASSERT_TRUE(log.add_revocation(sign_revocation(make_key(prefixes), token_ids_)));
      EXPECT_EQ(log.get_token_count(), 1);
    }
  } while (std::ranges::next_permutation(scopes).found);
}

TEST_F(RevocationScopeTest, HostQueryIsRefusedOnlyIfEveryScopeIsRevoked) {
  ASSERT_TRUE(log_.add_revocation(sign_revocation(make_key({"league", "cup/final"}), token_ids_)));
  const std::array<std::string_view, 3> names{"", "league/a/1", "cup/final"};
  const auto is_refused = [&](const std::vector<std::string>& prefixes) {
    const Claims claims = issue_viewer_token(publisher_key_, 7, 0, prefixes).credential.claims;
    return Denials{log_.get_token_ids()}.find_host_reason(claims, names).has_value();
  };
  EXPECT_TRUE(is_refused({"league"}));
  EXPECT_TRUE(is_refused({"league/a", "cup/final"}));
  EXPECT_FALSE(is_refused({"league", "cup"}));
  EXPECT_FALSE(is_refused({""}));
  EXPECT_FALSE(is_refused({}));
}

TEST_F(RevocationScopeTest, KeyCannotWidenItsCertificateOrUseAnother) {
  for (const char* prefix : {"", "cup"}) {
    IssuerKey key = make_key({"league"});
    key.certificate.scopes = make_key({prefix}).certificate.scopes;
    EXPECT_FALSE(log_.add_revocation(sign_revocation(key, token_ids_)));
    key.certificate = make_key({prefix}).certificate;
    EXPECT_FALSE(log_.add_revocation(sign_revocation(key, token_ids_)));
  }
}

TEST_F(RevocationScopeTest, LargestRevocationIsNoLargerThanOneWithoutScopes) {
  token_ids_.resize(Revocation::kMaxTokenCount);
  const std::size_t max_size = encode_revocation(sign_revocation(make_key({""}), token_ids_)).size();
  token_ids_.resize(Revocation::kMaxScopedTokenCount);
  const Revocation revocation = sign_revocation(make_key({"a", "b", "c", "d", "e", "f", "g", "h"}), token_ids_);
  EXPECT_LE(encode_revocation(revocation).size(), max_size);
  EXPECT_EQ(decode_revocation(encode_revocation(revocation)), revocation);
}

}  // namespace
}  // namespace braidcast
