#pragma once

#include "runtime/loop/event_loop.h"

namespace braidcast {

// Calls `callback` on the loop's thread after SIGTERM, SIGINT, or the SIGHUP of a terminal that has closed. Any other
// SIGHUP, as from logrotate or a request to reload, is logged. A second SIGINT ends the process at once. At most one
// instance may exist.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, Callback callback);
  ~SignalWatcher();

 private:
  ReadWatcher watcher_;
};

}  // namespace braidcast
