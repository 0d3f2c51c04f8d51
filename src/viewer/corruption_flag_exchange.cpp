#include "viewer/corruption_flag_exchange.h"

#include <algorithm>

namespace braidcast {
namespace {

// A viewer whose own router corrupts packets would otherwise report every seeder.
constexpr Duration kUnconfirmedReportInterval = 600s;
// Outlasts a restart of the publisher or a change of all senders.
constexpr Duration kStatementLifetime = 60s;
constexpr std::size_t kMaxStatementCount = 8;

}  // namespace

void CorruptionFlagExchange::report_corruption(TimePoint now, const Path& path, const Endpoint& member_endpoint,
                                               const PathList& senders, NodeOutput& output) {
  if (now < next_report_time_) return;
  reported_seeder_ = member_endpoint;
  next_report_time_ = now + kUnconfirmedReportInterval;
  for (const Path* sender : senders) {
    const std::optional<ClientConnection>& connection = sender->get_connection();
    if (sender != &path && connection) connection->send_corruption_report(reported_seeder_, output);
  }
}

void CorruptionFlagExchange::add_corruption_flags(TimePoint now, const Endpoint& source,
                                                  const CorruptionFlags& corruption_flags, ProcessId process_id) {
  std::erase_if(statements_, [&](const Statement& statement) {
    const bool is_same_seeder = statement.source == source || (process_id != 0 && statement.process_id == process_id);
    return statement.expiry_time <= now || (is_same_seeder && !corruption_flags.empty());
  });
  if (corruption_flags.empty()) return;
  if (statements_.size() == kMaxStatementCount) statements_.erase(statements_.begin());
  statements_.push_back({source, corruption_flags, now + kStatementLifetime, process_id});
  if (now < next_report_time_ && has_corruption_flag(now, reported_seeder_)) next_report_time_ = now;
}

bool CorruptionFlagExchange::has_corruption_flag(TimePoint now, const Endpoint& seeder) const {
  if (statements_.size() < 2) return false;
  const std::uint64_t seeder_tag = compute_seeder_tag(seeder);
  return std::ranges::count_if(statements_, [&](const Statement& statement) {
           return now < statement.expiry_time && std::ranges::count(statement.corruption_flags, seeder_tag) > 0;
         }) >= 2;
}

}  // namespace braidcast
