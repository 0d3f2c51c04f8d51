#pragma once

#include <vector>

#include "fetch/path.h"

namespace braidcast {

// Repeats the segment counts that were unacknowledged when their connection ended. Only their seeder knows whether it
// has counted them, so they go to that process again, as the old connection's totals, when it answers a Hello.
class ReportRetransmitter {
 public:
  // For a `path` whose last request had new counts.
  void record_report(const Path& path);
  void record_status(const Path& path);
  // Whether the connection of `path` has unacknowledged counts.
  [[nodiscard]] bool has_report(const Path& path) const;
  // For a Welcome. `path` is the viewer's path to its seeder, or null.
  void resend_reports(TimePoint now, const ConnectionOffer& offer, const Path* path, NodeOutput& output);

 private:
  struct PendingReport {
    ClientConnection connection;
    int resend_count = 0;
  };

  std::vector<PendingReport> reports_;  // Oldest first.
};

}  // namespace braidcast
