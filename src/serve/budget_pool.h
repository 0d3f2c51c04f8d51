#pragma once

#include <mutex>
#include <vector>

#include "serve/server_config.h"
#include "serve/server_statistics.h"

namespace braidcast {

// Keeps each server's smallest budget above kMinUploadRate.
inline constexpr DataRate kMinCapPerServer = DataRate::from_mbps(1);

// Divides one upload cap among servers on different threads. The budgets never sum to more than the cap: a server gets
// only what the others have already returned. Thread-safe.
//
// Server 0 serves all seeders, so that one queue orders their jobs. While those wait, the other servers lend it their
// send rates and keep their grants.
class BudgetPool {
 public:
  // All budgets start at 0. Requires `upload_cap` >= `server_count` * kMinCapPerServer.
  BudgetPool(DataRate upload_cap, int server_count) : upload_cap_(upload_cap), entries_(server_count) {}

  // Scales all budgets, which each server gets at its next update.
  void set_upload_cap(DataRate upload_cap);
  // Returns the new budget of server `index`, which must apply it before it sends again.
  UploadBudget update_budget(int index, const ServerStatistics& statistics);
  // That of server 0. Returns whether it has changed: then update server 0, the others, and server 0 again.
  bool set_replication_backlog(ReplicationBacklog backlog);
  // Combines the latest statistics of all servers.
  [[nodiscard]] ServerStatistics sum_statistics() const;

 private:
  struct Entry {
    UploadBudget budget;
    DataRate demand;
    ServerStatistics statistics;
  };

  void update_grant_rate(Entry& entry);
  // The send rate that a server other than server 0 does not lend.
  [[nodiscard]] DataRate compute_retained_rate(const Entry& entry) const;

  DataRate upload_cap_;
  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
  ReplicationBacklog backlog_ = ReplicationBacklog::kNone;
};

}  // namespace braidcast
