#pragma once

#include <vector>

#include "fetch/fetch_state.h"

namespace braidcast {

// Reports the senders that corrupt packets, and collects the corruption flags that follow from all viewers' reports.
class CorruptionFlagExchange {
 public:
  // Tells the other `senders` about `path`, unless this viewer's previous report still lacks a corruption flag.
  void report_corruption(TimePoint now, const Path& path, const Endpoint& member_endpoint, const PathList& senders,
                         NodeOutput& output);

  // Replaces those of `source` and of its process, unless `corruption_flags` is empty: it may lack the room for them,
  // or a publisher.
  void add_corruption_flags(TimePoint now, const Endpoint& source, const CorruptionFlags& corruption_flags,
                            ProcessId process_id = 0);
  // CorruptionFlags are not signed, so one counts only if two seeders have recently stated it.
  [[nodiscard]] bool has_corruption_flag(TimePoint now, const Endpoint& seeder) const;

 private:
  struct Statement {
    Endpoint source;
    CorruptionFlags corruption_flags;
    TimePoint expiry_time{};
    ProcessId process_id = 0;
  };

  std::vector<Statement> statements_;  // Oldest first.
  Endpoint reported_seeder_;
  TimePoint next_report_time_ = kDistantPast;
};

}  // namespace braidcast
