#include "protocol/websocket_url.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(WebSocketUrlTest, NormalizesEverySpelling) {
  for (const auto& [text, expected_text] : {std::pair{"wss://s1.example", "wss://s1.example:443"},
                                            {"WSS://S1.Example/", "wss://s1.example:443"},
                                            {"ws://127.0.0.1", "ws://127.0.0.1:80"},
                                            {"wss://s1.example:8443/braidcast", "wss://s1.example:8443"},
                                            {"wss://[2001:DB8::1]:65535", "wss://[2001:db8::1]:65535"}}) {
    EXPECT_EQ(format_websocket_url(parse_websocket_url(text).value_or(WebSocketUrl{})), expected_text);
  }
}

TEST(WebSocketUrlTest, RefusesWhatABrowserWouldReadDifferently) {
  for (const char* text : {"",           "s1.example", "https://s1.example", "wss://",
                           "wss://:443", "wss://a:",   "wss://a:0",          "wss://a:65536",
                           "wss://a:+1", "wss://a:1x", "wss://a/other",      "wss://user@a",
                           "wss://a?b",  "wss://a#b",  "wss://a\\b",         "wss://a b",
                           "wss://[a]",  "wss://[::1", "wss://[::1]1",       "wss://::1"})
    EXPECT_FALSE(parse_websocket_url(text)) << text;
  EXPECT_FALSE(parse_websocket_url("wss://" + std::string(kMaxWebSocketHostSize + 1, 'a')));
}

TEST(WebSocketUrlTest, MemberRecordCarriesOnlyAValidUrl) {
  MemberRecord record;
  EXPECT_FALSE(find_websocket_url(record));
  const WebSocketUrl url{std::string(kMaxWebSocketHostSize, 'a'), 443};
  record.extensions = encode_member_extensions(url);
  EXPECT_EQ(find_websocket_url(record), url);
  record.extensions = encode_member_extensions(WebSocketUrl{"a/b", 443});
  EXPECT_FALSE(find_websocket_url(record));
}

}  // namespace
}  // namespace braidcast
