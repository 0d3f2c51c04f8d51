#pragma once

#include "serve/connection.h"
#include "serve/paced_output.h"
#include "serve/server_content.h"

namespace braidcast {

inline constexpr Duration kViewerReportInterval = 2s;

// Reports each connection whose token has a viewer limit to the member that counts that token's viewers.
class ViewerReporter {
 public:
  ViewerReporter(const SeederKey& key, Duration unix_time_offset)
      : control_key_(derive_control_key(key)), unix_time_offset_(unix_time_offset) {}

  void add_connection(TimePoint now, const Claims& claims) {
    if (claims.viewer_limit > 0) report_time_ = std::min(report_time_, now + kViewerReportInterval);
  }
  // It needs no timeout of its own, because a connection that is in use causes many.
  void send_due_reports(TimePoint now, std::span<const Connection> connections, std::span<const MemberRecord> members,
                        PacedOutput& output);

 private:
  MessageKey control_key_;
  Duration unix_time_offset_;  // That of the start, so that the reported times never step.
  TimePoint report_time_ = kNever;
};

}  // namespace braidcast
