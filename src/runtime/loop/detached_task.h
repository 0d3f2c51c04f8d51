// For calls that can block for seconds and cannot be canceled, which an event loop must not wait for.
#pragma once

#include <future>
#include <thread>

namespace braidcast {

// Runs `function` on a new thread, which may outlive the caller. Unlike that of std::async, the future's destructor
// does not wait. The future is invalid if no thread can be started now, and the caller tries again later.
template <typename Function>
std::future<std::invoke_result_t<Function>> start_detached_task(Function function) try {
  std::packaged_task<std::invoke_result_t<Function>()> task([function = std::move(function)]() mutable {
    while (true) {
      try {
        return function();
      } catch (const std::bad_alloc&) {
        std::this_thread::sleep_for(std::chrono::seconds{1});
      }
    }
  });
  auto future = task.get_future();
  std::thread(std::move(task)).detach();
  return future;
} catch (const std::exception&) {
  return {};
}

template <typename Result>
bool has_result(const std::future<Result>& future) {
  return future.valid() && future.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
}

}  // namespace braidcast
