#include "fetch/client_report.h"

#include <algorithm>

namespace braidcast {

bool is_bottleneck_remote(TimePoint now, const Path& path, const PathList& senders) {
  constexpr double kMinRateRatio = 1.15;  // Well above the error of two measurements.
  const DataRate rate = path.get_packet_pairs().get_rate(now);
  return rate > DataRate{} && std::ranges::any_of(senders, [&](const Path* sender) {
           return sender->get_packet_pairs().get_min_home_rate(now) > rate * kMinRateRatio;
         });
}

ClientReport make_client_report(TimePoint now, const Path& path, const PathList& senders, ClientReport report) {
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
  report.bottleneck_rate = path.get_packet_pairs().get_rate(now);
  report.is_bottleneck_remote = is_bottleneck_remote(now, path, senders);
  return report;
}

}  // namespace braidcast
