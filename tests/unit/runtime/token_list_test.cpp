#include "runtime/revocation/token_list.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "common/error.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class TokenListTest : public testing::Test {
 protected:
  IssuerKey key_ = derive_issuer_key(PublisherKey{{1}});
  std::string token_ = format_key(issue_viewer_token(key_, /*token_id=*/0xa1, /*expiry_unix_s=*/0));
  std::string own_id_ = "00000000000000a1";
  std::string other_id_ = "00000000000000b2";
};

TEST_F(TokenListTest, RefusesASecondIdWithAnySeparator) {
  for (int code = 0; code < 256; ++code) {
    const std::string separator(1, static_cast<char>(code));
    for (const char* pattern : {"{0}{2}{1}#{3}", "{1}{2}{0}#{3}", "{1}{2}#{3}", "refund{2}{1}{2}example.com/#{3}",
                                "{0}{2}{1}{2}https://example.com/#{3}", "{0}{1}#{3}", "{0}{2}{1}", "{3}{2}{1}"}) {
      const std::string text = fmt::format(fmt::runtime(pattern), own_id_, other_id_, separator, token_);
      EXPECT_THROW(parse_token_id(text, "TOKEN 1", key_), UserError) << pattern << " with character " << code;
    }
  }
  for (const char separator : std::string_view(",;|:# ")) {
    const std::string text = fmt::format("https://example.com/{}{}#{}", separator, other_id_, token_);
    EXPECT_THROW(parse_token_id(text, "TOKEN 1", key_), UserError) << separator;
  }
}

TEST_F(TokenListTest, AcceptsAPageAddressThatHasIdsOfItsOwn) {
  for (const std::string& address : {"https://example.com/" + other_id_, "http://example.com:80/?match=" + other_id_,
                                     own_id_ + ",https://example.com/", std::string("example.com:8080/live")}) {
    EXPECT_EQ(parse_token_id(address + '#' + token_, "TOKEN 1", key_), 0xa1) << address;
  }
}

TEST_F(TokenListTest, ReadsCrlfBlankLinesAndALastLineWithoutANewline) {
  std::istringstream input("\xEF\xBB\xBF" + token_ + "\r\n\r\n\n" + other_id_);
  EXPECT_THAT(read_token_ids(input, "list", key_), testing::ElementsAre(0xa1, 0xb2));
}

TEST_F(TokenListTest, RefusesAnIdAfterANullCharacter) {
  std::istringstream input(own_id_ + '\0' + other_id_ + '\n');
  EXPECT_THROW(read_token_ids(input, "list", key_), UserError);
}

TEST_F(TokenListTest, RefusesAnEndlessLine) {
  std::ifstream input("/dev/zero");
  EXPECT_THAT([&] { read_token_ids(input, "list", key_); },
              ThrowsMessage<UserError>(HasSubstr("line 1 of list has over 65536 bytes")));
}

}  // namespace
}  // namespace braidcast
