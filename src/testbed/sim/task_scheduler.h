#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

namespace braidcast {

// The tasks of a sequence of windows. A window has one set of viewer tasks and, beside it, a sequence of steps that
// each have one set of server tasks. The tasks of a set are independent.
struct WindowTasks {
  int server_task_count = 1;
  int viewer_task_count = 1;
  std::function<void(int index)> run_server_task;
  std::function<void(int index)> run_viewer_task;
  // Called after the last task of a step, and of a window. They return whether another follows, and must not throw.
  std::function<bool()> advance_step;
  std::function<bool()> advance_window;
};

// Runs WindowTasks on several threads. Any free thread takes any ready task, and the thread that finishes a set
// releases the next. Unlike a barrier, it never waits for a thread that has no task, so it stays efficient when threads
// outnumber the free cores.
class TaskScheduler {
 public:
  explicit TaskScheduler(WindowTasks tasks) : tasks_(std::move(tasks)) {}

  // Returns after the last window, or rethrows the first exception of a task. Call it once.
  void run_windows(int thread_count);

 private:
  // Tasks have consecutive numbers over all sets.
  struct alignas(64) TaskQueue {
    std::atomic<std::int64_t> next_task_number = 0;
    std::atomic<std::int64_t> end_task_number = 0;
    std::atomic<int> unfinished_count = 0;

    // Returns -1 if no task is left.
    std::int64_t claim_task();
    [[nodiscard]] bool has_unclaimed_task() const { return next_task_number < end_task_number; }
  };

  void run_thread();
  bool try_run_task();
  void release_window();
  void release_step();
  void finish_window_part();
  void stop_threads(std::exception_ptr exception);
  void wait_for_task();
  void wake_one_thread();
  [[nodiscard]] bool has_task() const {
    return server_queue_.has_unclaimed_task() || viewer_queue_.has_unclaimed_task();
  }

  TaskQueue server_queue_;
  TaskQueue viewer_queue_;  // Its `unfinished_count` includes 1 for the window's steps.
  WindowTasks tasks_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<int> sleeping_count_ = 0;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::exception_ptr exception_;
};

}  // namespace braidcast
