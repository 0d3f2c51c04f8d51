#pragma once

#include <string>

#include "common/endpoint.h"
#include "protocol/quality_report.h"

namespace braidcast {

// One line of the session log: a viewer's claims, with the token and the stream that the seeder has authenticated.
struct SessionRecord {
  std::int64_t unix_time_ms = 0;  // When the report arrived.
  std::uint64_t token_id = 0;
  std::string stream_name;  // Empty for the default stream.
  Endpoint address;         // With port 0, it is omitted.
  ConnectionEnd end = ConnectionEnd::kNone;
  QualityReport report;
  std::uint32_t end_delay_ms = 0;  // From the report until a seeder ended the connection for a denial.

  bool operator==(const SessionRecord&) const = default;
};

class SessionSink {
 public:
  virtual ~SessionSink() = default;
  // Called from all serving threads. It must not block.
  virtual void add_record(const SessionRecord& record) = 0;
};

}  // namespace braidcast
