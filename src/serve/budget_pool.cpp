#include "serve/budget_pool.h"

#include <algorithm>
#include <span>
#include <utility>

#include "serve/paced_output.h"

namespace braidcast {
namespace {

// Of an equal share. A server without clients still answers handshakes, and sends its owner's messages.
constexpr double kMinShare = 0.125;
// Of the committed rates. Viewers whose jobs wait still need Statuses, or they would take the seeder for failed.
constexpr double kStatusShare = 0.03;

}  // namespace

void BudgetPool::set_upload_cap(DataRate upload_cap) {
  const std::lock_guard lock(mutex_);
  const double ratio = upload_cap / std::exchange(upload_cap_, upload_cap);
  for (Entry& entry : entries_) {
    for (DataRate* rate : {&entry.budget.grant_rate, &entry.budget.send_rate}) *rate = *rate * ratio;
  }
}

UploadBudget BudgetPool::update_budget(int index, const ServerStatistics& statistics) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(index);
  entry.statistics = statistics;
  update_grant_rate(entry);

  DataRate free_rate = upload_cap_ + entry.budget.send_rate;
  for (const Entry& other : entries_) free_rate -= other.budget.send_rate;
  DataRate target_rate = index == 0 ? entry.budget.grant_rate : compute_retained_rate(entry);
  if (index == 0) {
    for (const Entry& other : std::span(entries_).subspan(1)) {
      target_rate += other.budget.grant_rate - compute_retained_rate(other);
    }
  }
  entry.budget.send_rate = std::min(free_rate, target_rate);
  return entry.budget;
}

bool BudgetPool::set_replication_backlog(ReplicationBacklog backlog) {
  // Only the thread of server 0 writes it, so its reads need no lock.
  if (backlog == backlog_) return false;
  const std::lock_guard lock(mutex_);
  backlog_ = backlog;
  return true;
}

DataRate BudgetPool::compute_retained_rate(const Entry& entry) const {
  const DataRate grant_rate = entry.budget.grant_rate;
  if (backlog_ == ReplicationBacklog::kNone) return grant_rate;
  // Viewers' bursts and repairs exceed their committed rates, so spare jobs get only half of the uncommitted rate.
  const DataRate rate =
      backlog_ == ReplicationBacklog::kBeforeViewers ? entry.demand * kStatusShare : (grant_rate + entry.demand) / 2;
  return std::min(grant_rate, std::max(rate, kMinUploadRate));
}

void BudgetPool::update_grant_rate(Entry& entry) {
  const ServerStatistics& statistics = entry.statistics;
  entry.demand = statistics.usable_capacity > DataRate{}
                     ? entry.budget.grant_rate * (statistics.committed_rate / statistics.usable_capacity)
                     : DataRate{};

  const auto server_count = static_cast<double>(entries_.size());
  const DataRate min_budget = upload_cap_ * kMinShare / server_count;
  DataRate total_demand;
  DataRate free_rate = upload_cap_ + entry.budget.grant_rate;
  for (const Entry& other : entries_) {
    total_demand += std::max(other.demand, min_budget);
    free_rate -= other.budget.grant_rate;
  }
  // Each server gets its demand and a share of the spare rate. That share is equal while the seeder is idle, so that
  // any server can admit a large grant, and follows the demand near the cap, so that all refuse clients together.
  const double utilization = std::min(1.0, total_demand / upload_cap_);
  const double demand_share = std::max(entry.demand, min_budget) / total_demand;
  const double spare_share = utilization * demand_share + (1 - utilization) / server_count;
  const double share = utilization * demand_share + (1 - utilization) * spare_share;
  entry.budget.grant_rate = std::min(free_rate, upload_cap_ * share);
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
    total.cpu_utilization = std::max(total.cpu_utilization, part.cpu_utilization);
    total.core_utilization = std::max(total.core_utilization, part.core_utilization);
    total.loss_report_time = std::max(total.loss_report_time, part.loss_report_time);
    total.cyclic_probe_count += part.cyclic_probe_count;
    total.probe_cycle_size_sum += part.probe_cycle_size_sum;
    total.has_probe_loss |= part.has_probe_loss;
    total.timed_out_viewer_count += part.timed_out_viewer_count;
    total.shed_viewer_count += part.shed_viewer_count;
    total.available_rate += part.available_rate;
    total.unreserved_rate += part.unreserved_rate;
    total.reported_counts.insert(total.reported_counts.end(), part.reported_counts.begin(), part.reported_counts.end());
    total.viewer_hello_count += part.viewer_hello_count;
    total.refused_hello_count += part.refused_hello_count;
    total.refused_retry_count += part.refused_retry_count;
    total.denied_connection_count += part.denied_connection_count;
    total.busiest_token = std::max(total.busiest_token, part.busiest_token);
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
