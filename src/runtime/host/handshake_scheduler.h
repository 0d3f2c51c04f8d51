#pragma once

#include "protocol/handshake_budget.h"
#include "runtime/loop/event_loop.h"
#include "webtransport/handshake_order.h"

namespace braidcast {

// Runs the waiting handshakes of one serving thread within its HandshakeBudget. The transports take turns, and a
// handshake beyond its address's share runs only if no transport has another.
class HandshakeScheduler {
 public:
  HandshakeScheduler(EventLoop& loop, std::function<double(TimePoint)> get_handshake_share);

  // Must follow the arrival of a handshake at `source`.
  void schedule_source(HandshakeSource& source);
  // Must precede the destruction of a scheduled source.
  void remove_source(HandshakeSource& source) { std::erase(sources_, &source); }
  [[nodiscard]] Duration get_total_time() const { return budget_.get_total_time(); }

 private:
  void run_handshakes();
  bool run_next_handshake();

  EventLoop& loop_;
  std::function<double(TimePoint)> get_handshake_share_;
  HandshakeBudget budget_;
  std::vector<HandshakeSource*> sources_;  // The next one first.
  Timer timer_;
  bool is_due_ = false;  // The timer is set for this iteration of the loop or the next.
};

}  // namespace braidcast
