#pragma once

#include "protocol/websocket_url.h"
#include "websocket/tls_credentials.h"

namespace braidcast {

struct WebSocketSettings {
  Endpoint local_endpoint;
  WebSocketUrl url;
  ServerCertificate certificate;  // Empty unless the URL has TLS.
};

}  // namespace braidcast
