#include "runtime/loop/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <thread>

namespace braidcast {
namespace {

// Further ready descriptors are reported to the next iteration.
constexpr int kMaxEventCount = 4096;

}  // namespace

Timer::Timer(EventLoop& loop, Callback callback)
    : loop_(loop), callback_(std::move(callback)), index_(static_cast<std::uint32_t>(loop.timers_.size())) {
  if (loop.free_timer_indexes_.empty()) {
    loop.timers_.emplace_back();
  } else {
    index_ = loop.free_timer_indexes_.back();
    loop.free_timer_indexes_.pop_back();
  }
  loop.timers_[index_] = this;
}

Timer::~Timer() {
  set_deadline(kNever);
  loop_.free_timer_indexes_.push_back(index_);
}

void Timer::set_deadline(TimePoint deadline) { loop_.deadlines_.set_time(index_, std::min(deadline, kNever)); }

void ReadWatcher::set_descriptor(int descriptor) {
  clear_descriptor();
  epoll_event event{.events = EPOLLIN, .data = {.ptr = this}};
  check_system_call(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  descriptor_ = descriptor;
  is_writability_watched_ = false;
}

void ReadWatcher::watch_writability(bool is_watched) {
  if (descriptor_ < 0 || std::exchange(is_writability_watched_, is_watched) == is_watched) return;
  epoll_event event{.events = is_watched ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.ptr = this}};
  check_system_call(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, descriptor_, &event), "epoll_ctl");
}

void ReadWatcher::clear_descriptor() {
  if (descriptor_ < 0) return;
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, std::exchange(descriptor_, -1), nullptr);
  for (epoll_event& event : loop_.ready_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

EventLoop::EventLoop(Duration poll_interval)
    : poll_interval_(poll_interval),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      event_buffer_(kMaxEventCount),
      timer_descriptor_(check_system_call(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create")),
      // The descriptor stays readable until it is armed again, which this forces.
      timer_watcher_(*this, [this] { armed_deadline_ = TimePoint::max(); }),
      wakeup_descriptor_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      wakeup_watcher_(*this, [this] { run_posted_tasks(); }) {
  timer_watcher_.set_descriptor(timer_descriptor_.get());
  wakeup_watcher_.set_descriptor(wakeup_descriptor_.get());
}

void EventLoop::run_until_stopped() {
  while (!is_stop_requested_.exchange(false)) {
    wait_for_events();
    for (const epoll_event& event : ready_events_) {
      if (auto* watcher = static_cast<ReadWatcher*>(event.data.ptr)) watcher->callback_();
    }
    ready_events_ = {};
    run_due_timers();
  }
}

void EventLoop::post_task(Callback task) {
  const std::lock_guard lock(task_mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) eventfd_write(wakeup_descriptor_.get(), 1);
}

void EventLoop::request_stop() {
  is_stop_requested_ = true;
  eventfd_write(wakeup_descriptor_.get(), 1);
}

void EventLoop::wait_for_events() {
  if (poll_interval_ > Duration{} && !std::exchange(skips_poll_interval_, false)) {
    const Duration sleep_duration = std::max(poll_time_ + poll_interval_ - read_clock(), Duration{});
    std::this_thread::sleep_for(sleep_duration);
    idle_time_ += sleep_duration;
  }

  const TimePoint deadline = deadlines_.get_first_time();
  const bool is_timer_due = deadline <= read_clock();
  // An earlier armed deadline is kept: one spurious wakeup costs less than a system call per iteration.
  if (!is_timer_due && deadline < armed_deadline_) {
    const std::int64_t deadline_us = deadline.time_since_epoch().count();
    const itimerspec setting{.it_value = {deadline_us / 1'000'000, deadline_us % 1'000'000 * 1000}};
    check_system_call(timerfd_settime(timer_descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr),
                      "timerfd_settime");
    armed_deadline_ = deadline;
  }

  int event_count = 0;
  do {
    // Read before the call, so that a pause at any later instruction shows as an old poll time.
    poll_time_ = read_clock();
    event_count = epoll_wait(epoll_.get(), event_buffer_.data(), kMaxEventCount, is_timer_due ? 0 : -1);
  } while (event_count < 0 && errno == EINTR);
  idle_time_ += std::max(std::min(read_clock(), deadline) - poll_time_, Duration{});
  ready_events_ = std::span(event_buffer_).first(check_system_call(event_count, "epoll_wait"));
}

void EventLoop::run_due_timers() {
  const TimePoint now = read_clock();
  // The count keeps a timer that sets a past deadline from starving the descriptors.
  for (std::size_t count = timers_.size(); count > 0 && deadlines_.get_first_time() <= now; --count) {
    Timer& timer = *timers_[deadlines_.get_first_index()];
    timer.set_deadline(kNever);
    timer.callback_();
  }
}

void EventLoop::run_posted_tasks() {
  eventfd_t wakeup_count = 0;
  eventfd_read(wakeup_descriptor_.get(), &wakeup_count);
  std::vector<Callback> tasks;
  {
    const std::lock_guard lock(task_mutex_);
    tasks.swap(tasks_);
  }
  for (const Callback& task : tasks) task();
}

}  // namespace braidcast
