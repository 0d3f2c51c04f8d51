#pragma once

#include "common/time.h"

namespace braidcast {

// A token bucket for a viewer's requests. Its rate does not depend on the round trip, so delay cannot multiply the
// load that may have caused it. See journal/message-budget.md.
class MessageBudget {
 public:
  // The bucket holds the messages of this duration.
  static constexpr Duration kDepth = 8s;

  // Refills it until `now` at the previous rate. `rate` is in messages per second.
  void set_rate(TimePoint now, double rate);
  // The level may fall below 0, because one pass of a scheduler can address all senders.
  void charge_messages(int message_count);

  // While an overload is suspected, no job is created before this.
  [[nodiscard]] TimePoint get_refill_time() const;
  // Whether the viewer spends messages faster than it gets them.
  [[nodiscard]] bool is_scarce() const;
  [[nodiscard]] bool is_half_spent() const { return level_ < 0.5; }
  // A further message is sent only to lower a risk of a skip that is above this. It rises as the bucket empties, so the
  // least useful copies are omitted first, and those of a last round last.
  [[nodiscard]] double get_acceptable_risk() const;

 private:
  double level_ = 1;  // As a fraction of the depth.
  double rate_ = 0;
  TimePoint update_time_ = kNever;
};

}  // namespace braidcast
