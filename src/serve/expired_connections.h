#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "serve/connection.h"

namespace braidcast {

// Keeps enough of the latest connections that timed out to count their viewers' repeated reports exactly once.
class ExpiredConnections {
 public:
  void add_connection(const Connection& connection) {
    if (ids_.size() == kMaxCount) {
      entries_.erase(ids_.front());
      ids_.pop_front();
    }
    ids_.push_back(connection.id);
    entries_[connection.id] = {connection.key, connection.requests.get_highest(), connection.report_totals};
  }

  // `request` is a closing one, decoded from `payload`.
  void count_report(ByteView payload, const Request& request, ServerStatistics& statistics) {
    const auto entry = entries_.find(request.connection_id);
    if (entry == entries_.end() || request.sequence <= entry->second.request_sequence ||
        !verify_mac(payload, entry->second.key)) {
      return;
    }
    entry->second.totals.apply_report(request.report, statistics);
    entries_.erase(entry);
  }

 private:
  static constexpr std::size_t kMaxCount = 1 << 15;  // About 3 MB.

  struct Entry {
    MessageKey key{};
    std::uint32_t request_sequence = 0;
    ReportTotals totals;
  };

  absl::flat_hash_map<ConnectionId, Entry> entries_;
  std::deque<ConnectionId> ids_;  // Oldest first.
};

}  // namespace braidcast
