#pragma once

#include <vector>

#include "protocol/node.h"
#include "publisher/registration.h"

namespace braidcast {

// Concludes that a seeder corrupts packets when enough viewers at different addresses have reported it, each through
// two other seeders. Neither one viewer nor one seeder can therefore cause a corruption flag. Its state has a fixed
// bound, and its work a fixed bound per heartbeat, whatever the size of the audience.
class CorruptionFlagTable {
 public:
  // `registrations` must outlive the table.
  CorruptionFlagTable(const Registrations& registrations, NodeOutput& output)
      : registrations_(registrations), output_(output) {}

  // `forwarder` is the seeder whose heartbeat carried `report`.
  void add_report(TimePoint now, const Endpoint& forwarder, const ForwardedReport& report, DataRate stream_rate);
  [[nodiscard]] CorruptionFlags list_corruption_flags(TimePoint now) const;

 private:
  struct Evidence {
    ForwardedReport report;
    Endpoint first_forwarder;
    TimePoint time{};
    bool is_confirmed = false;  // By a second forwarder.
  };
  struct Entry {
    Endpoint seeder;
    TimePoint start_time{};
    TimePoint end_time{};
  };

  // Frees an entry for a new report of `forwarder`, if one is needed: the oldest, and an unconfirmed one first.
  void evict_evidence(const Endpoint& forwarder);
  [[nodiscard]] bool is_conclusive(const Endpoint& seeder, double utilization, DataRate stream_rate) const;
  void add_corruption_flag(TimePoint now, const Endpoint& seeder);

  const Registrations& registrations_;
  NodeOutput& output_;
  std::vector<Evidence> evidence_;  // Oldest first.
  std::vector<Entry> entries_;      // By ascending `start_time`.
};

}  // namespace braidcast
