#include "runtime/loop/signal_watcher.h"

#include <sys/eventfd.h>

#include <csignal>

#include "runtime/logging/log.h"

namespace braidcast {
namespace {

// A handler is used instead of signalfd, whose signal mask every thread would need and child processes would inherit.
// The descriptor is never closed, because the handler may be running on another thread.
int get_signal_descriptor() {
  static const int descriptor = check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  return descriptor;
}

// The descriptor's counter sums these increments, so SIGHUP counts in its upper half.
constexpr eventfd_t kHangupIncrement = eventfd_t{1} << 32;

void forward_signal(int signal) {
  const int saved_errno = errno;
  eventfd_write(get_signal_descriptor(), signal == SIGHUP ? kHangupIncrement : 1);
  errno = saved_errno;
}

void set_signal_handlers(void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
  // Never restored, so that SIGHUP cannot interrupt the writing of a report either.
  if (handler != SIG_DFL) sigaction(SIGHUP, &action, nullptr);
  action.sa_flags |= SA_RESETHAND;
  sigaction(SIGINT, &action, nullptr);
}

// Every ioctl on a terminal that has hung up fails with EIO.
bool is_terminal_closed() { return isatty(STDERR_FILENO) == 0 && errno == EIO; }

}  // namespace

void log_ignored_hangup() {
  log_warning("ignoring SIGHUP: this process has no settings to reload; SIGTERM shuts down");
}

SignalWatcher::SignalWatcher(EventLoop& loop, Callback handle_termination, Callback handle_hangup)
    : watcher_(loop, [handle_termination = std::move(handle_termination), handle_hangup = std::move(handle_hangup)] {
        eventfd_t counter = 0;
        if (eventfd_read(get_signal_descriptor(), &counter) != 0) return;
        if (counter % kHangupIncrement != 0 || is_terminal_closed()) return handle_termination();
        handle_hangup();
      }) {
  watcher_.set_descriptor(get_signal_descriptor());
  set_signal_handlers(forward_signal);
}

SignalWatcher::~SignalWatcher() { set_signal_handlers(SIG_DFL); }

}  // namespace braidcast
