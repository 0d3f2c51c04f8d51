#pragma once

#include <future>

#include "runtime/loop/event_loop.h"

namespace braidcast {

// Reads and checks new settings, and returns what applies them on the loop's thread. Either throws to refuse them. It
// runs on another thread, which may outlive the loop, because a disk or a name server can block for seconds.
using ReloadFunction = std::function<Callback()>;

// Runs one reload at a time, and logs its result.
class Reloader {
 public:
  // Without `prepare_reload`, each request is logged as ignored.
  Reloader(EventLoop& loop, ReloadFunction prepare_reload)
      : prepare_reload_(std::move(prepare_reload)), timer_(loop, [this] { advance_reload(); }) {}

  void request_reload();

 private:
  void advance_reload();

  ReloadFunction prepare_reload_;
  Timer timer_;
  bool is_requested_ = false;  // The running reload may have read its files before the request.
  std::future<Callback> pending_change_;
};

}  // namespace braidcast
