#pragma once

#include "publisher/registration.h"

namespace braidcast {

// Measures for how long the pool has reported no publisher with input. The seeders that are cut off together with this
// publisher report none either, so that time counts only while most of the earlier voters are live.
class InputReportMonitor {
 public:
  // Call it periodically while enough seeders are live. `has_input_report` is the vote of the present ones.
  void update_reports(TimePoint now, const Registrations& registrations, bool has_input_report);
  // Seeders that return need time to hear from the other publishers.
  void record_lost_contact() {
    if (!earlier_voters_.empty()) silence_start_time_ = kNever;
  }

  // Applies only until the first report of input.
  void set_assumed_input_time(TimePoint time) { assumed_input_time_ = time; }

  [[nodiscard]] bool has_silence_lasted(TimePoint now, Duration duration) const {
    return (silence_start_time_ == kDistantPast ? assumed_input_time_ : silence_start_time_) <= now - duration;
  }

 private:
  [[nodiscard]] bool has_earlier_voters(const Registrations& registrations) const;

  // Ascending member endpoints. New voters replace the lost ones before the reports of input cease, so the earlier list
  // decides.
  std::vector<Endpoint> earlier_voters_;
  std::vector<Endpoint> recent_voters_;
  TimePoint sample_time_ = kDistantPast;
  TimePoint silence_start_time_ = kDistantPast;  // kDistantPast before the first report of input.
  TimePoint assumed_input_time_ = kDistantPast;
};

}  // namespace braidcast
