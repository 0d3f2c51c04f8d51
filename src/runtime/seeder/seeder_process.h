#pragma once

#include "runtime/host/role_process.h"
#include "runtime/seeder/seeder_addresses.h"

namespace braidcast {

struct SeederSettings {
  SeederConfig config;
  SeederAddressNames names;
};

// Runs a seeder until it has shut down, and returns whether it succeeded. Sets `entropy` and `unix_time_offset`. An
// `advertised_endpoint` with port 0 is replaced as in choose_advertisement. After SIGHUP, it takes the
// cap, the publishers and the peers from `reload_settings`, which runs as a ReloadFunction does.
bool run_seeder(const RoleConfig& role, SeederConfig config, int thread_count = 1, const SeederAddressNames& names = {},
                const std::function<SeederSettings()>& reload_settings = {});

}  // namespace braidcast
