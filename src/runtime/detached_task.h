// For calls that can block for seconds and cannot be canceled, which an event loop must not wait for.
#pragma once

#include <future>
#include <thread>

namespace braidcast {

// Runs `function` on a new thread, which may outlive the caller. Unlike that of std::async, the future's destructor
// does not wait.
template <typename Function>
auto start_detached_task(Function function) {
  std::packaged_task<decltype(function())()> task(std::move(function));
  auto future = task.get_future();
  std::thread(std::move(task)).detach();
  return future;
}

template <typename Result>
bool has_result(const std::future<Result>& future) {
  return future.valid() && future.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
}

}  // namespace braidcast
