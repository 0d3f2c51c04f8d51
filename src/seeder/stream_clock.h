#pragma once

#include <optional>

#include "fetch/clock_estimator.h"

namespace braidcast {

// Bounds the clock of one epoch's publisher from above. A reading taken after a request was sent is at least the
// publisher's time at that moment, so each exchange gives a bound that errs by the request's one-way delay. The clock
// keeps the tightest that no later reading contradicts, and loosens it by the possible drift as it ages.
class StreamClockBound {
 public:
  // The most that NTP slews a clock in normal operation, which is above the error of an uncorrected one.
  static constexpr double kMaxDrift = 500e-6;

  // `reading` was taken between `request_time` and `now`.
  void add_reading(TimePoint now, TimePoint request_time, const ClockReading& reading);
  // Stream time minus the node's time, valid until `time`.
  [[nodiscard]] std::optional<Duration> get_offset(TimePoint time, SegmentNumber epoch) const;
  // When the latest reading arrived.
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }

 private:
  SegmentNumber epoch_ = 0;
  Duration offset_{};
  TimePoint reading_time_{};
  TimePoint receive_time_ = kDistantPast;
};

// Chooses the clock that a seeder serves. Without the publisher, its own bound only loosens, and so does the median of
// peers that are cut off too. It therefore follows its tightest peer, but only as far as signed commits allow.
class ServedClock {
 public:
  void add_commit(TimePoint now, const Commit& commit);
  [[nodiscard]] std::optional<Duration> select_offset(TimePoint now, SegmentNumber epoch,
                                                      const StreamClockBound& publisher,
                                                      const ClockEstimator& peers) const;

 private:
  SegmentDescriptor newest_;  // Of the newest commit.
  Duration min_offset_{};     // A commit arrives after its publication.
  TimePoint min_offset_time_ = kDistantPast;
};

}  // namespace braidcast
