#pragma once

#include "runtime/host/role_process.h"
#include "runtime/seeder/seeder_addresses.h"
#include "runtime/seeder/websocket_settings.h"

namespace braidcast {

struct SeederSettings {
  SeederConfig config;
  SeederAddressNames names;
  std::optional<WebSocketSettings> websocket;
};

// Runs a seeder until it has shut down, and returns whether it succeeded. Sets `entropy` and `unix_time_offset`. An
// `advertised_endpoint` with port 0 is replaced as in choose_advertisement. After SIGHUP, it takes the
// cap, the publishers, the peers and the certificate from `reload_settings`, which runs as a ReloadFunction does.
bool run_seeder(const RoleConfig& role, SeederConfig config, int thread_count = 1, const SeederAddressNames& names = {},
                const std::function<SeederSettings()>& reload_settings = {},
                std::optional<WebSocketSettings> websocket = {});

}  // namespace braidcast
