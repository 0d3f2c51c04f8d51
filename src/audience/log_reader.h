#pragma once

#include "audience/session_table.h"

namespace braidcast {

struct SessionLogs {
  Sessions sessions;
  std::uint64_t record_count = 0;
  std::uint64_t damaged_line_count = 0;
};

// Reads files or pipes, which may be compressed with gzip, and warns of damaged lines. Throws UserError if one cannot
// be read, or holds only other data.
SessionLogs read_session_logs(const std::vector<std::string>& paths, int thread_count);

}  // namespace braidcast
