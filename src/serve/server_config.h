#pragma once

#include "common/units.h"
#include "protocol/messages.h"
#include "serve/session_record.h"

namespace braidcast {

// What one of several servers may use of the upload cap that they share. Both are at least kMinUploadRate.
struct UploadBudget {
  DataRate grant_rate;  // The capacity that it divides into committed rates.
  DataRate send_rate;   // Differs from `grant_rate` while the cap is lent to replication.
};

struct ServerConfig {
  SeederKey key;
  Secret entropy{};  // Fresh for each process.
  DataRate upload_cap;
  bool accepts_viewers = true;
  Duration unix_time_offset{};  // Unix time minus the node's time, for token expiry.
  ProcessId process_id = 0;     // The same in all servers of a process.
  SessionSink* session_sink = nullptr;
};

}  // namespace braidcast
