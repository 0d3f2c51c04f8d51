// Describes a scenario's world to the promise checker.
#pragma once

#include "common/endpoint.h"
#include "testbed/scenario/fault_schedule.h"

namespace braidcast {

CheckConfig make_check_config(const World& world, StreamTime stream_clock_origin, int stream_index = 0);
// These are by stream index.
std::vector<CheckConfig> make_check_configs(const World& world, StreamTime stream_clock_origin);
std::vector<SeederKey> derive_seeder_keys(const World& world);
SeederProfile make_seeder_profile(const World& world, NodeIndex seeder, const Endpoint& endpoint);
ViewerProfile make_viewer_profile(const World& world, NodeIndex viewer, Duration start_time);
// Requires a `change` that `schedule` has just returned and that is not an undo.
FaultRecord make_fault_record(const World& world, const FaultSchedule& schedule, const FaultChange& change);

}  // namespace braidcast
