// The options with which a seeder accepts WebSocket viewers.
#pragma once

#include "cli/command.h"
#include "runtime/seeder/seeder_process.h"

namespace braidcast {

struct WebSocketOptions {
  std::string listen_address;
  std::string host;
  std::string certificate_path;
  std::string key_path;
};

void add_websocket_options(CLI::App& parser, WebSocketOptions& options);
// Reads the certificate. Returns nothing without --websocket-listen. Throws UserError.
std::optional<WebSocketSettings> load_websocket_settings(const WebSocketOptions& options);

}  // namespace braidcast
