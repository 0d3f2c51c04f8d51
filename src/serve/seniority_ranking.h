// Ranks a viewer's session by its age among those of one server, from a sample of its connections.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "serve/connection.h"

namespace braidcast {

class SeniorityRanking {
 public:
  void update_sample(TimePoint now, std::span<const Connection> connections) {
    if (now - sample_time_ < kSampleLifetime) return;
    sample_time_ = now;
    start_times_.clear();
    for (std::size_t index = 0; index < connections.size(); index += connections.size() / kMaxSampleSize + 1) {
      const Connection& connection = connections[index];
      if (connection.role == Claims::Role::kViewer && connection.grant.committed_rate > DataRate{})
        start_times_.push_back(connection.session.start_time);
    }
    std::ranges::sort(start_times_);
  }

  // From 0 for the earliest session to 1 for the latest.
  [[nodiscard]] double compute_rank(const ViewerSession& session) const {
    const auto earlier_count = std::ranges::lower_bound(start_times_, session.start_time) - start_times_.begin();
    return static_cast<double>(earlier_count) / static_cast<double>(std::max<std::size_t>(start_times_.size(), 1));
  }

 private:
  static constexpr Duration kSampleLifetime = 1s;
  static constexpr std::size_t kMaxSampleSize = 256;

  std::vector<TimePoint> start_times_;
  TimePoint sample_time_ = kDistantPast;
};

}  // namespace braidcast
