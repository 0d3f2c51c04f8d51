#pragma once

#include "runtime/loop/event_loop.h"

namespace braidcast {

void log_ignored_hangup();

// Calls `handle_termination` on the loop's thread after SIGTERM, SIGINT, or the SIGHUP of a terminal that has closed,
// and `handle_hangup` after any other SIGHUP. A second SIGINT ends the process at once. At most one instance may exist.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, Callback handle_termination, Callback handle_hangup = log_ignored_hangup);
  ~SignalWatcher();

 private:
  ReadWatcher watcher_;
};

}  // namespace braidcast
