#pragma once

#include <map>
#include <optional>

#include "common/bytes.h"
#include "common/time.h"

namespace braidcast {

// Dates the messages of one SRT connection, so that a backlog does not look live. Reads no clock.
class SrtArrivalClock {
 public:
  // On libsrt's clock.
  struct Times {
    // srctime: when the message was due, which is its undisturbed arrival plus the latency. It is 0 once the connection
    // is broken, and counts from 0 if the sender has switched timed delivery off.
    Duration message_time;
    Duration connection_time;
    Duration now;
  };

  // Returns how long before `now` `message`, which has just been read, was due.
  Duration compute_age(TimePoint now, const Times& times, ByteView message);
  // Records that no message was due at `time`.
  void record_empty_read(TimePoint time) { min_due_time_ = time; }

 private:
  struct DatedPcr {
    std::uint64_t pcr = 0;
    TimePoint due_time{};
  };

  Duration compute_timestamp_age(TimePoint now, const Times& times);

  std::map<std::uint16_t, DatedPcr> last_pcrs_;  // By PID.
  std::optional<bool> has_timed_delivery_;
  Duration offset_{};  // From message times to libsrt's clock.
  TimePoint read_time_{};
  std::optional<TimePoint> min_due_time_;  // Of the next message.
};

}  // namespace braidcast
