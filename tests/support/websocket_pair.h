// A WebSocket client and server in memory.
#pragma once

#include <vector>

#include "support/tls_test_credentials.h"
#include "websocket/websocket_stream.h"

namespace braidcast {

struct WebSocketPair {
  struct Side {
    explicit Side(const TlsCredentials& credentials) : stream(credentials) {}
    Side(const TlsCredentials& credentials, const WebSocketUrl& url) : stream(credentials, url, output) {}

    // Returns the datagrams. Throws StreamError.
    std::vector<Bytes> receive_bytes(Bytes bytes) {
      std::vector<Bytes> datagrams;
      stream.receive_bytes(bytes, output, [&](ByteView each) { datagrams.emplace_back(each.begin(), each.end()); });
      return datagrams;
    }

    OutputBuffer output;
    WebSocketStream stream;
  };

  // Uses no TLS if `server_credentials` is null.
  WebSocketPair(const TlsCredentials& server_credentials, const TlsCredentials& client_credentials,
                const std::string& host = "localhost")
      : client(client_credentials, {host, 443, server_credentials != nullptr}), server(server_credentials) {}

  Side& get_peer(const Side& side) { return &side == &client ? server : client; }
  std::vector<Bytes> deliver_output(Side& source) {
    const ByteView bytes = source.output.take_bytes();
    return get_peer(source).receive_bytes({bytes.begin(), bytes.end()});
  }
  void complete_handshake() {
    for (int round_trip = 0; round_trip < 3; ++round_trip) {
      deliver_output(client);
      deliver_output(server);
    }
  }

  Side client;
  Side server;
};

}  // namespace braidcast
