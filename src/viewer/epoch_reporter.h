#pragma once

#include "fetch/viewer_fetcher.h"

namespace braidcast {

// A viewer never returns to a lower epoch. When its own has stopped, as after the failure of its side of a split
// network or a restart of all servers, this passes the signed evidence of it to the seeders that have a lower one.
// Their publisher then begins a higher epoch.
class EpochReporter {
 public:
  explicit EpochReporter(const ViewerFetcher& fetcher) : fetcher_(fetcher) {}

  void set_recorded_commit(const std::optional<Commit>& commit) { recorded_commit_ = commit; }
  void send_recorded_commit(TimePoint now);
  // Call it when a sender has announced a segment.
  void report_epoch_to_senders(TimePoint now);
  void add_welcome(TimePoint now, const Endpoint& seeder, const Welcome& welcome);
  // For a seeder that does not have the stream. If the viewer has missed its end, the seeder may have saved that.
  void request_final_commit(TimePoint now, const Endpoint& seeder);

 private:
  // From when the viewer's epoch counts as stopped. `other` is the newest commit of a lower epoch, if one is known.
  [[nodiscard]] TimePoint compute_due_time(const std::optional<Commit>& other) const;
  void send_epoch_report(const Endpoint& seeder, ProcessId process_id) const;

  const ViewerFetcher& fetcher_;
  std::optional<Commit> recorded_commit_;
  TimePoint recorded_commit_due_time_ = kNever;
  std::vector<std::pair<Endpoint, ProcessId>> seeders_without_epoch_;  // Not yet sent `recorded_commit_`.
  TimePoint next_send_time_ = kDistantPast;
  TimePoint next_request_time_ = kDistantPast;
};

}  // namespace braidcast
