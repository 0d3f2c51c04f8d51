#pragma once

#include <algorithm>

#include "common/time.h"

namespace braidcast {

// Times the retries of an unanswered probe to one peer, and tells when that peer has failed. A false failure costs only
// a search and some duplicate copies, while each 100 ms of detection takes 5% of the time for restoring holders.
class ProbeTimer {
 public:
  static constexpr int kRetryCount = 3;

  void record_probe(TimePoint now) {
    if (unanswered_count_ > kRetryCount) return;
    ++unanswered_count_;
    probe_time_ = now;
  }
  void record_answer() { unanswered_count_ = 0; }
  void set_rtt(Duration rtt) { answer_timeout_ = rtt + kAnswerMargin; }

  [[nodiscard]] TimePoint get_retry_time() const {
    if (unanswered_count_ == 0 || unanswered_count_ > kRetryCount) return kNever;
    return probe_time_ + (unanswered_count_ == 1 ? std::min(answer_timeout_, kMaxFirstRetryDelay) : kRetryInterval);
  }
  [[nodiscard]] TimePoint get_failure_time() const {
    return unanswered_count_ > kRetryCount ? probe_time_ + answer_timeout_ : kNever;
  }

 private:
  static constexpr Duration kAnswerMargin = 50ms;
  static constexpr Duration kMaxFirstRetryDelay = 100ms;
  static constexpr Duration kRetryInterval = 33ms;

  Duration answer_timeout_ = 250ms;
  TimePoint probe_time_{};
  int unanswered_count_ = 0;
};

}  // namespace braidcast
