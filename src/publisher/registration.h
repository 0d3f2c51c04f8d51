#pragma once

#include <map>

#include "protocol/control_messages.h"

namespace braidcast {

// What a publisher knows of one seeder.
struct Registration {
  Heartbeat heartbeat;  // The latest that was accepted.
  TimePoint heartbeat_time{};
  TimePoint session_start_time{};
  TimePoint live_start_time{};  // Of this session's latest period of being live.
  Duration heartbeat_interval = kFastHeartbeatInterval;
  Endpoint member_endpoint;
  std::optional<MemberRecord> record;  // Present while it is in the directory.
  int bucket_index = 0;
  bool is_live = false;
  bool is_relayed = false;
  bool is_fed = false;
};

// By the source address of the heartbeats.
using Registrations = std::map<Endpoint, Registration>;

}  // namespace braidcast
