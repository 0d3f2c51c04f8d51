#pragma once

#include "runtime/host/role_process.h"
#include "runtime/seeder/seeder_addresses.h"

namespace braidcast {

// Runs a seeder until it has shut down, and returns whether it succeeded. Sets `entropy` and `unix_time_offset`. An
// `advertised_endpoint` with port 0 is replaced as in choose_advertisement.
bool run_seeder(const RoleConfig& role, SeederConfig config, int thread_count = 1,
                const SeederAddressNames& names = {});

}  // namespace braidcast
