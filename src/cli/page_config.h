#pragma once

#include "common/endpoint.h"
#include "protocol/keys.h"
#include "protocol/websocket_url.h"

namespace braidcast {

struct PageConfig {
  std::vector<Endpoint> seeders;
  std::vector<WebSocketUrl> websocket_urls;
  std::string hls_url;  // Empty for no fallback.
  std::string renewal_url;
  int live_delay_ms = 4000;
};

// Returns the browser page's braidcast.json, which holds no secret.
std::string format_page_config(const PageConfig& config, const SeederKey& key);

}  // namespace braidcast
