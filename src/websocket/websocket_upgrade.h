// The opening handshake of RFC 6455, Section 4.
#pragma once

#include "protocol/websocket_url.h"

namespace braidcast {

struct UpgradeResponse {
  std::string text;
  bool is_accepted = false;
};

std::string generate_upgrade_key();
std::string format_upgrade_request(const WebSocketUrl& url, std::string_view key);
// `request` and `response` end with the empty line.
UpgradeResponse answer_upgrade_request(std::string_view request);
// Throws a StreamError unless the server has accepted the request with `key`.
void check_upgrade_response(std::string_view response, std::string_view key);

}  // namespace braidcast
