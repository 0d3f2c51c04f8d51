#include "websocket/websocket_upgrade.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "websocket/stream_error.h"

namespace braidcast {
namespace {

// The key and its accept value are the example of RFC 6455, Section 1.3.
constexpr const char* kKey = "dGhlIHNhbXBsZSBub25jZQ==";

UpgradeResponse answer_changed_request(const char* text, const char* replacement) {
  return answer_upgrade_request(
      absl::StrReplaceAll(format_upgrade_request({"s1.example", 443}, kKey), {{text, replacement}}));
}

TEST(WebSocketUpgradeTest, AcceptsWhatBrowsersAndProxiesSend) {
  for (const auto& [text, replacement] : {std::pair{"GET", "GET"},
                                          {"/braidcast", "/braidcast?attempt=2"},
                                          {"Connection: Upgrade", "connection: keep-alive, upgrade"},
                                          {"Upgrade: websocket", "UPGRADE: WebSocket"},
                                          {"Host:", "Sec-WebSocket-Extensions: permessage-deflate\r\nHost:"}}) {
    const UpgradeResponse response = answer_changed_request(text, replacement);
    EXPECT_TRUE(response.is_accepted) << replacement;
    EXPECT_THAT(response.text, testing::EndsWith("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n"));
    EXPECT_THAT(response.text, testing::Not(testing::HasSubstr("Extensions")));
  }
}

TEST(WebSocketUpgradeTest, RefusesOtherRequestsWithTheirStatus) {
  for (const auto& [text, replacement, status] : {std::tuple{"GET", "POST", "426"},
                                                  {"HTTP/1.1", "HTTP/1.0", "426"},
                                                  {"HTTP/1.1", "HTTP", "400"},
                                                  {"/braidcast", "/braidcast/", "404"},
                                                  {"Upgrade: websocket", "Upgrade: h2c", "426"},
                                                  {"Version: 13", "Version: 8", "426"},
                                                  {"Host:", "Other:", "400"},
                                                  {kKey, "c2hvcnQ=", "400"}}) {
    const UpgradeResponse response = answer_changed_request(text, replacement);
    EXPECT_FALSE(response.is_accepted) << replacement;
    EXPECT_THAT(response.text, testing::StartsWith(std::string("HTTP/1.1 ") + status));
  }
}

TEST(WebSocketUpgradeTest, ClientRequiresTheAcceptValueOfItsKey) {
  const std::string response = answer_changed_request("GET", "GET").text;
  EXPECT_NO_THROW(check_upgrade_response(response, kKey));
  EXPECT_THROW(check_upgrade_response(response, generate_upgrade_key()), StreamError);
  EXPECT_THROW(check_upgrade_response("SSH-2.0\r\n\r\n", kKey), StreamError);
  EXPECT_THAT([] { check_upgrade_response("HTTP/1.1 403 Forbidden\r\n\r\n", kKey); },
              testing::ThrowsMessage<StreamError>(testing::HasSubstr("403")));
}

TEST(WebSocketUpgradeTest, ClientRequiresAnUpgradeWithoutExtensionOrSubprotocol) {
  for (const auto& [text, replacement] :
       {std::pair{"Upgrade: websocket", "Upgrade: h2c"},
        {"Connection: Upgrade", "Connection: close"},
        {"Connection:", "Sec-WebSocket-Extensions: permessage-deflate\r\nConnection:"},
        {"Connection:", "Sec-WebSocket-Protocol: chat\r\nConnection:"}}) {
    const std::string response = absl::StrReplaceAll(answer_changed_request("GET", "GET").text, {{text, replacement}});
    EXPECT_THROW(check_upgrade_response(response, kKey), StreamError) << replacement;
  }
}

}  // namespace
}  // namespace braidcast
