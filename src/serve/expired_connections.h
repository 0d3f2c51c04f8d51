#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "serve/connection.h"
#include "serve/session_record.h"

namespace braidcast {

// Keeps enough of the latest connections that timed out or were denied to take their viewers' closing requests, and
// to count each report exactly once.
class ExpiredConnections {
 public:
  void add_connection(const Connection& connection, std::string_view stream_name) {
    if (connection.role != Claims::Role::kViewer) return;
    if (ids_.size() == kMaxCount) {
      entries_.erase(ids_.front());
      ids_.pop_front();
    }
    ids_.push_back(connection.id);
    entries_[connection.id] = {connection.key,           connection.requests.get_highest(),
                               connection.report_totals, connection.session.token_id,
                               connection.endpoint,      std::string(stream_name)};
  }

  // `request` is a closing one, decoded from `payload`. Returns the record of its QualityReport, without the time.
  std::optional<SessionRecord> count_report(ByteView payload, const Request& request, ServerStatistics& statistics) {
    const auto item = entries_.find(request.connection_id);
    if (item == entries_.end() || request.sequence <= item->second.request_sequence ||
        !verify_mac(payload, item->second.key)) {
      return std::nullopt;
    }
    Entry entry = std::move(entries_.extract(item).mapped());
    entry.totals.apply_report(request.report, statistics);
    if (!request.report.quality) return std::nullopt;
    SessionRecord record;
    record.token_id = entry.token_id;
    record.stream_name = std::move(entry.stream_name);
    record.address = entry.endpoint;
    record.end = request.report.quality->denial;
    record.report = *request.report.quality;
    return record;
  }

 private:
  static constexpr std::size_t kMaxCount = 1 << 15;  // About 8 MB.

  struct Entry {
    MessageKey key{};
    std::uint32_t request_sequence = 0;
    ReportTotals totals;
    std::uint64_t token_id = 0;
    Endpoint endpoint;
    std::string stream_name;
  };

  absl::flat_hash_map<ConnectionId, Entry> entries_;
  std::deque<ConnectionId> ids_;  // Oldest first.
};

}  // namespace braidcast
