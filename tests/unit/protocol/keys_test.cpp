#include "protocol/keys.h"

#include <gmock/gmock.h>

#include <fstream>

#include "common/error.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

using sample::kPublisherKey;
using testing::HasSubstr;

std::string read_fixture(const std::string& name) {
  std::string text;
  std::ifstream(BRAIDCAST_SOURCE_DIRECTORY "/tests/fixtures/keys_v1/" + name) >> text;
  return text;
}

std::string get_parse_error(std::string_view text) {
  try {
    parse_viewer_token(text);
  } catch (const UserError& error) {
    return error.what();
  }
  return "";
}

// Users keep these files, so every release must open them and derive the same secrets. Never regenerate the fixtures.
TEST(KeyTest, OpensVersion1Files) {
  const PublisherKey key = parse_publisher_key(read_fixture("publisher.key"));
  EXPECT_EQ(key.master_secret, kPublisherKey.master_secret);
  EXPECT_EQ(format_key(parse_seeder_key(read_fixture("seeder.key"))), format_key(derive_seeder_key(key)));
  EXPECT_EQ(format_key(parse_viewer_token(read_fixture("viewer.token"))),
            format_key(issue_viewer_token(key, 42, 4'102'444'800)));
}

TEST(KeyTest, SeederDerivesTheCredentialOfExactlyTheIssuedClaims) {
  const Credential issued = issue_viewer_token(kPublisherKey, 1, 1000).credential;
  const SeederKey key = derive_seeder_key(kPublisherKey);
  EXPECT_EQ(derive_credential(key, issued.claims).secret, issued.secret);
  for (const Claims& claims : {Claims{Claims::Role::kSeeder, 1, 1000}, Claims{Claims::Role::kViewer, 2, 1000},
                               Claims{Claims::Role::kViewer, 1, 0}}) {
    EXPECT_NE(derive_credential(key, claims).secret, issued.secret);
  }
  EXPECT_NE(key.pool_secret, derive_content_secret(kPublisherKey));
}

TEST(KeyTest, IgnoresAByteOrderMarkAndWhiteSpace) {
  const std::string text = read_fixture("viewer.token");
  EXPECT_EQ(format_key(parse_viewer_token("\xEF\xBB\xBF \t" + text + " \r\n\r\n")), text);
}

TEST(KeyTest, ErrorsNameTheCause) {
  const std::string text = read_fixture("viewer.token");
  EXPECT_THAT(get_parse_error(" \n"), HasSubstr("is empty"));
  EXPECT_THAT(get_parse_error("hello"), HasSubstr("not a viewer token"));
  EXPECT_THAT(get_parse_error(read_fixture("seeder.key")), HasSubstr("is a seeder key; expected a viewer token"));
  EXPECT_THAT(get_parse_error("braidcast-viewer-v3.AAAA"), HasSubstr("format version"));
  EXPECT_THAT(get_parse_error(text.substr(0, 80)), HasSubstr("truncated"));
  EXPECT_THAT(get_parse_error(std::string_view("\xFF\xFE"
                                               "b\0r\0",
                                               6)),
              HasSubstr("UTF-16"));
}

TEST(KeyTest, DetectsAnyChangedCharacterWithoutQuotingTheText) {
  const std::string text = read_fixture("viewer.token");
  ASSERT_GT(text.size(), 100);
  for (std::size_t index = 0; index < text.size(); ++index) {
    for (const char replacement : {'A', '+', '\xC3'}) {
      if (text[index] == replacement) continue;
      std::string changed = text;
      changed[index] = replacement;
      const std::string error = get_parse_error(changed);
      EXPECT_NE(error, "") << index;
      EXPECT_THAT(error, testing::Not(HasSubstr(changed.substr(changed.size() - 8))));
    }
  }
}

}  // namespace
}  // namespace braidcast
