#pragma once

#include "fetch/outage_detector.h"

namespace braidcast {

// Tells a failed sender from a failed home link: silence counts against a sender only while other seeders are heard.
class ContactMonitor {
 public:
  explicit ContactMonitor(const FetchState& state) : state_(state) {}

  // Records that a seeder answered at `time`.
  void record_contact(TimePoint time);
  // Records that a seeder has accepted the token at `time`, and does not carry the stream.
  void record_stream_absence(TimePoint time) { absence_time_ = time; }
  // Records what the senders have delivered since the last call.
  void record_receipts(TimePoint now);

  // When a seeder last answered, or kDistantPast.
  [[nodiscard]] TimePoint get_contact_time() const { return contact_time_; }
  [[nodiscard]] TimePoint get_absence_time() const { return absence_time_; }
  // Whether the sender has left polls unanswered while the home link was shown to work.
  [[nodiscard]] bool is_silent(const Path& path) const;
  // Whether that has lasted too long to be loss.
  [[nodiscard]] bool is_dead(const Path& path) const;
  // Whether all senders were silent a moment ago, and one has returned with a backlog, or a busy one has restarted.
  // The others are then only late.
  [[nodiscard]] bool is_pool_resuming(TimePoint now) const;

 private:
  const FetchState& state_;
  TimePoint contact_time_ = kDistantPast;
  TimePoint absence_time_ = kDistantPast;
  TimePoint contact_start_time_ = kDistantPast;  // When the contact last resumed after a silence on all paths.
};

}  // namespace braidcast
