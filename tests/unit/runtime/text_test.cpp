#include <gmock/gmock.h>

#include "common/error.h"
#include "runtime/address/socket_address.h"
#include "runtime/address/stream_link.h"
#include "runtime/logging/log.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const ViewerToken kToken = issue_viewer_token(sample::kPublisherKey, 1, 0);

TEST(SocketAddressTest, ResolvesLiteralsAndNames) {
  EXPECT_EQ(format_endpoint(resolve_endpoint("--listen", " 127.0.0.1:7000 ")), "127.0.0.1:7000");
  EXPECT_EQ(format_endpoint(resolve_endpoint("--listen", "[::1]:65535")), "[::1]:65535");
  EXPECT_THAT(resolve_endpoints("--seeders", {"localhost:1", "127.0.0.1:1"}),
              testing::ElementsAre(Endpoint::from_ipv4(0x7F000001, 1)));
}

TEST(SocketAddressTest, NamesTheOptionAndTheValueOfAMalformedAddress) {
  for (const std::string text :
       {"", "7000", ":7000", "::1:7000", "[::1]", "host:", "host:65536", "host:-1", "host:7x", "host:0"}) {
    EXPECT_THAT([&] { resolve_endpoints("--seeders", {text}); },
                ThrowsMessage<UserError>(HasSubstr("--seeders is \"" + text + "\"; expected")));
  }
}

TEST(StreamLinkTest, RoundTripsAlsoAsUsersSaveIt) {
  const StreamLink link{{"localhost:7100", "[::1]:7101"}, kToken};
  const std::string text = format_stream_link(link);
  for (const std::string& saved : {text, "\xEF\xBB\xBF " + text + "\r\n", "BraidCast" + text.substr(9)}) {
    EXPECT_EQ(parse_stream_link(saved).seeders, link.seeders);
    EXPECT_EQ(format_key(parse_stream_link(saved).token), format_key(kToken));
  }
}

TEST(StreamLinkTest, RejectsEveryTruncation) {
  const std::string text = format_stream_link({{"localhost:7100"}, kToken});
  for (std::size_t size = 0; size < text.size(); ++size)
    EXPECT_THROW(parse_stream_link(text.substr(0, size)), UserError);
}

TEST(LogTest, RedactsSecretsAndEscapesControlCharacters) {
  EXPECT_EQ(sanitize_log_message("a\nb\x1b caf\xC3\xA9"), "a\\nb\\x1b caf\xC3\xA9");
  EXPECT_EQ(sanitize_log_message("x:1/" + format_key(kToken) + ": " + format_key(sample::kPublisherKey)),
            "x:1/braidcast-viewer-v1.[redacted]: braidcast-publisher-v1.[redacted]");
}

TEST(LogTest, RedactsATokenWithASpaceInIt) {
  const std::string token = format_key(kToken);
  EXPECT_EQ(sanitize_log_message(token.substr(0, 40) + " " + token.substr(40)),
            "braidcast-viewer-v1.[redacted] [redacted]");
  const std::string message = "cannot open MatchDayRecordingFinalCutTwo.ts";
  EXPECT_EQ(sanitize_log_message(message), message);
}

}  // namespace
}  // namespace braidcast
