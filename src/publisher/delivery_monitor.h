#pragma once

#include <deque>

#include "publisher/seeder_registry.h"

namespace braidcast {

// Counts the published bytes that an outage has kept from the seeders until viewers could no longer fetch them.
class DeliveryMonitor {
 public:
  explicit DeliveryMonitor(Duration max_segment_age) : max_segment_age_(max_segment_age) {}

  // For an own commit, whose segment got its number at `offer_time`. With `is_late`, its media has missed a
  // deadline under an earlier number.
  void record_commit(TimePoint now, const Commit& commit, TimePoint offer_time, bool is_late);
  // Call it periodically, and before each commit, since a heartbeat dates only the newest.
  void check_confirmations(TimePoint now, const SeederRegistry& registry);
  void end_epoch();

  [[nodiscard]] std::uint64_t get_late_size() const { return late_size_; }
  // The newest that three seeders have.
  [[nodiscard]] SegmentNumber get_confirmed_segment() const { return confirmed_segment_; }

 private:
  struct UnconfirmedCommit {
    SegmentNumber segment = 0;
    std::uint32_t media_size = 0;
    TimePoint deadline{};  // For its arrival at three seeders.
  };

  Duration max_segment_age_;
  std::deque<UnconfirmedCommit> unconfirmed_commits_;
  SegmentNumber confirmed_segment_ = 0;
  std::uint64_t late_size_ = 0;
};

}  // namespace braidcast
