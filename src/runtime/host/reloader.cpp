#include "runtime/host/reloader.h"

#include "runtime/logging/log.h"
#include "runtime/loop/clock.h"
#include "runtime/loop/detached_task.h"
#include "runtime/loop/signal_watcher.h"

namespace braidcast {
namespace {

constexpr Duration kPollInterval = 10ms;

}  // namespace

void Reloader::request_reload() {
  if (!prepare_reload_) return log_ignored_hangup();
  is_requested_ = true;
  advance_reload();
}

void Reloader::advance_reload() {
  if (has_result(pending_change_)) {
    try {
      pending_change_.get()();
    } catch (const std::exception& error) {
      log_error("keeping the previous settings after SIGHUP: {}", error.what());
    }
  }
  if (is_requested_ && !pending_change_.valid()) {
    pending_change_ = start_detached_task(prepare_reload_);
    is_requested_ = !pending_change_.valid();
  }
  if (is_requested_ || pending_change_.valid()) timer_.set_deadline(read_clock() + kPollInterval);
}

}  // namespace braidcast
