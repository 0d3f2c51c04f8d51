// A single-threaded epoll loop. Each iteration handles readable descriptors first and due timers second.
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "common/file_descriptor.h"
#include "common/indexed_heap.h"
#include "runtime/loop/clock.h"

namespace braidcast {

class EventLoop;
using Callback = std::function<void()>;

// A receiver that blocks in epoll_wait costs its sender a wakeup per datagram. See journal/runtime.md.
inline constexpr Duration kBusyPollInterval = 1ms;

// Calls `callback` once per deadline. Must not be destroyed by its own callback, or outlive the loop.
class Timer {
 public:
  Timer(EventLoop& loop, Callback callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  // Replaces the deadline. kNever cancels it.
  void set_deadline(TimePoint deadline);

 private:
  friend class EventLoop;

  EventLoop& loop_;
  Callback callback_;
  std::uint32_t index_;
};

// Calls `callback` while a descriptor is readable. Must not be destroyed by its own callback, or outlive the loop.
class ReadWatcher {
 public:
  ReadWatcher(EventLoop& loop, Callback callback) : loop_(loop), callback_(std::move(callback)) {}
  ReadWatcher(const ReadWatcher&) = delete;
  ReadWatcher& operator=(const ReadWatcher&) = delete;
  ~ReadWatcher() { clear_descriptor(); }

  // `descriptor` must stay open until it is cleared or replaced.
  void set_descriptor(int descriptor);
  void clear_descriptor();
  // Whether `callback` is also called while the current descriptor is writable.
  void watch_writability(bool is_watched);

 private:
  friend class EventLoop;

  EventLoop& loop_;
  Callback callback_;
  int descriptor_ = -1;
  bool is_writability_watched_ = false;
};

class EventLoop {
 public:
  // Iterations start at least `poll_interval` apart, so that a busy loop handles its input in batches.
  explicit EventLoop(Duration poll_interval = {});

  // Returns after request_stop. An exception from a callback propagates.
  void run_until_stopped();

  // Both may be called from any thread. Tasks run in order.
  void post_task(Callback task);
  void request_stop();

  // Descriptors that were readable at this time are handled before the timers of the current iteration.
  [[nodiscard]] TimePoint get_poll_time() const { return poll_time_; }
  void set_poll_interval(Duration interval) { poll_interval_ = interval; }
  // Starts the next iteration at once.
  void skip_poll_interval() { skips_poll_interval_ = true; }
  // The total time for which the loop chose to wait. A wakeup that comes late adds nothing to it.
  [[nodiscard]] Duration get_idle_time() const { return idle_time_; }

 private:
  friend class Timer;
  friend class ReadWatcher;

  void wait_for_events();
  void run_due_timers();
  void run_posted_tasks();

  Duration poll_interval_;
  TimePoint poll_time_ = kDistantPast;
  bool skips_poll_interval_ = false;
  Duration idle_time_{};
  FileDescriptor epoll_;
  std::vector<epoll_event> event_buffer_;
  std::span<epoll_event> ready_events_;

  std::vector<Timer*> timers_;
  std::vector<std::uint32_t> free_timer_indexes_;
  IndexedHeap deadlines_;  // Of the timers that are set, by index in `timers_`.
  FileDescriptor timer_descriptor_;
  TimePoint armed_deadline_ = kNever;
  ReadWatcher timer_watcher_;

  std::mutex task_mutex_;
  std::vector<Callback> tasks_;
  std::atomic<bool> is_stop_requested_ = false;
  FileDescriptor wakeup_descriptor_;
  ReadWatcher wakeup_watcher_;
};

}  // namespace braidcast
