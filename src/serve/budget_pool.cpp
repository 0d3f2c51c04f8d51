#include "serve/budget_pool.h"

#include <algorithm>

namespace braidcast {
namespace {

// Of an equal share. A server without clients still answers handshakes, and sends its owner's messages.
constexpr double kMinShare = 0.125;

}  // namespace

DataRate BudgetPool::update_budget(int index, const ServerStatistics& statistics) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(index);
  entry.statistics = statistics;
  entry.demand = statistics.usable_capacity > DataRate{}
                     ? entry.budget * (statistics.committed_rate / statistics.usable_capacity)
                     : DataRate{};

  const auto server_count = static_cast<double>(entries_.size());
  const DataRate min_budget = upload_cap_ * kMinShare / server_count;
  DataRate total_demand;
  DataRate free_rate = upload_cap_ + entry.budget;
  for (const Entry& other : entries_) {
    total_demand += std::max(other.demand, min_budget);
    free_rate -= other.budget;
  }
  // Each server gets its demand and a share of the spare rate. That share is equal while the seeder is idle, so that
  // any server can admit a large grant, and follows the demand near the cap, so that all refuse clients together.
  const double utilization = std::min(1.0, total_demand / upload_cap_);
  const double demand_share = std::max(entry.demand, min_budget) / total_demand;
  const double spare_share = utilization * demand_share + (1 - utilization) / server_count;
  const double share = utilization * demand_share + (1 - utilization) * spare_share;
  entry.budget = std::min(free_rate, upload_cap_ * share);
  return entry.budget;
}

ServerStatistics BudgetPool::sum_statistics() const {
  const std::lock_guard lock(mutex_);
  ServerStatistics total;
  for (const Entry& entry : entries_) {
    const ServerStatistics& part = entry.statistics;
    total.viewer_count += part.viewer_count;
    total.seeder_count += part.seeder_count;
    total.committed_rate += part.committed_rate;
    total.usable_capacity += part.usable_capacity;
    total.excess_loss += part.excess_loss / static_cast<double>(entries_.size());
    total.sent_size += part.sent_size;
    total.reported_played_count += part.reported_played_count;
    total.reported_skipped_count += part.reported_skipped_count;
    total.corruption_report_count += part.corruption_report_count;
    total.opened_connection_count += part.opened_connection_count;
    total.request_count += part.request_count;
    total.burst_count += part.burst_count;
    total.lone_status_count += part.lone_status_count;
    total.expired_job_count += part.expired_job_count;
    for (std::size_t index = 0; index < total.packet_counts_by_lateness.size(); ++index) {
      total.packet_counts_by_lateness[index] += part.packet_counts_by_lateness[index];
    }
  }
  return total;
}

}  // namespace braidcast
