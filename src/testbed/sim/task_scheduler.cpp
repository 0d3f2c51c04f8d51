#include "testbed/sim/task_scheduler.h"

#include <thread>
#include <vector>

#include "common/time.h"

namespace braidcast {
namespace {

// About what it costs to sleep and be woken, so polling at most doubles the cost of a wait.
constexpr Duration kPollDuration = 30us;
// With several server shards, every step of 0.5 ms is a barrier, and waking 32 threads in turn takes longer than that.
constexpr Duration kStepPollDuration = 20ms;

}  // namespace

std::int64_t TaskScheduler::TaskQueue::claim_task() {
  std::int64_t task_number = next_task_number;
  while (task_number < end_task_number) {
    if (next_task_number.compare_exchange_weak(task_number, task_number + 1)) return task_number;
  }
  return -1;
}

void TaskScheduler::run_windows(int thread_count) {
  release_window();
  {
    std::vector<std::jthread> threads;
    for (int index = 1; index < thread_count; ++index) threads.emplace_back([this] { run_thread(); });
    run_thread();
  }
  if (exception_) std::rethrow_exception(exception_);
}

void TaskScheduler::run_thread() {
  try {
    while (!is_stopped_) {
      if (!try_run_task()) wait_for_task();
    }
  } catch (...) {
    stop_threads(std::current_exception());
  }
}

// Server tasks come first, because the steps are the window's critical path.
bool TaskScheduler::try_run_task() {
  if (const std::int64_t task_number = server_queue_.claim_task(); task_number >= 0) {
    wake_one_thread();
    tasks_.run_server_task(static_cast<int>(task_number % tasks_.server_task_count));
    if (--server_queue_.unfinished_count > 0) return true;
    if (tasks_.advance_step()) {
      release_step();
    } else {
      finish_window_part();
    }
    return true;
  }
  const std::int64_t task_number = viewer_queue_.claim_task();
  if (task_number < 0) return false;
  wake_one_thread();
  tasks_.run_viewer_task(static_cast<int>(task_number % tasks_.viewer_task_count));
  finish_window_part();
  return true;
}

void TaskScheduler::release_window() {
  viewer_queue_.unfinished_count = tasks_.viewer_task_count + 1;
  release_step();
  viewer_queue_.end_task_number += tasks_.viewer_task_count;
}

void TaskScheduler::release_step() {
  server_queue_.unfinished_count = tasks_.server_task_count;
  server_queue_.end_task_number += tasks_.server_task_count;
}

void TaskScheduler::finish_window_part() {
  if (--viewer_queue_.unfinished_count > 0) return;
  if (tasks_.advance_window()) {
    release_window();
  } else {
    stop_threads(nullptr);
  }
}

void TaskScheduler::stop_threads(std::exception_ptr exception) {
  const std::scoped_lock lock(mutex_);
  if (!exception_) exception_ = std::move(exception);
  is_stopped_ = true;
  condition_.notify_all();
}

void TaskScheduler::wait_for_task() {
  const auto can_continue = [this] { return has_task() || is_stopped_; };
  const auto poll_end_time =
      std::chrono::steady_clock::now() + (tasks_.server_task_count > 1 ? kStepPollDuration : kPollDuration);
  while (std::chrono::steady_clock::now() < poll_end_time) {
    if (can_continue()) return;
    // A woken thread may share a core with its waker, which holds a task.
    if (tasks_.server_task_count > 1) std::this_thread::yield();
  }
  std::unique_lock lock(mutex_);
  ++sleeping_count_;
  condition_.wait(lock, can_continue);
  --sleeping_count_;
}

// Each thread that takes a task wakes one more while tasks remain, which spreads the system calls over the threads.
void TaskScheduler::wake_one_thread() {
  if (sleeping_count_ == 0 || !has_task()) return;
  const std::scoped_lock lock(mutex_);
  condition_.notify_one();
}

}  // namespace braidcast
