#include "runtime/host/handshake_scheduler.h"

#include <algorithm>

namespace braidcast {
namespace {

// While the upload cap has no budget for any waiting handshake.
constexpr Duration kRetryInterval = 10ms;

}  // namespace

HandshakeScheduler::HandshakeScheduler(EventLoop& loop, std::function<double(TimePoint)> get_handshake_share)
    : loop_(loop), get_handshake_share_(std::move(get_handshake_share)), timer_(loop, [this] { run_handshakes(); }) {}

void HandshakeScheduler::schedule_source(HandshakeSource& source) {
  if (std::ranges::count(sources_, &source) == 0) sources_.push_back(&source);
  // The node's timer, which was due earlier, runs first.
  if (!std::exchange(is_due_, true)) timer_.set_deadline(read_clock());
}

void HandshakeScheduler::run_handshakes() {
  is_due_ = !budget_.run_handshakes(get_handshake_share_(read_clock()), read_thread_cpu_time,
                                    [this] { return run_next_handshake(); });
  if (is_due_) {
    loop_.skip_poll_interval();
    timer_.set_deadline(read_clock() + 1us);
  } else if (std::ranges::any_of(sources_, &HandshakeSource::has_waiting_handshake)) {
    timer_.set_deadline(read_clock() + kRetryInterval);
  }
}

bool HandshakeScheduler::run_next_handshake() {
  const TimePoint now = read_clock();
  for (const TrafficClass traffic_class : {TrafficClass::kUnauthenticated, TrafficClass::kExcess}) {
    for (auto source = sources_.begin(); source != sources_.end(); ++source) {
      if (!(*source)->run_handshake(now, traffic_class)) continue;
      std::rotate(source, source + 1, sources_.end());
      return true;
    }
  }
  return false;
}

}  // namespace braidcast
