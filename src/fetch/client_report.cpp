#include "fetch/client_report.h"

namespace braidcast {

ClientReport make_client_report(const Path& path, const PathList& senders, ClientReport report) {
  report.path_loss = static_cast<float>(path.get_estimates().get_recent_loss().get_loss());
  double other_loss = 0;
  int other_count = 0;
  for (const Path* other : senders) {
    const PathEstimates& estimates = other->get_estimates();
    if (other == &path || estimates.get_recent_loss().get_packet_count() == 0) continue;
    other_loss += estimates.get_recent_loss().get_loss();
    ++other_count;
  }
  report.other_paths_loss = other_count > 0 ? static_cast<float>(other_loss / other_count) : report.path_loss;
  // Without a sample, the report must not move the sender's estimate: a lossy seeder has mostly new clients.
  if (path.get_estimates().get_recent_loss().get_packet_count() == 0)
    report.path_loss = std::min(report.other_paths_loss + path.get_status().load.excess_loss, 1.0F);
  return report;
}

}  // namespace braidcast
