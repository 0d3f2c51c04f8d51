#include "runtime/loop/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <numeric>
#include <thread>

#include "runtime/loop/signal_watcher.h"

namespace braidcast {
namespace {

TEST(EventLoopTest, RunsTimersInDeadlineOrderAndNeverEarly) {
  EventLoop loop;
  std::vector<int> order;
  const TimePoint start_time = read_clock();
  Timer first(loop, [&] { order.push_back(1); });
  Timer canceled(loop, [&] { order.push_back(0); });
  Timer last(loop, [&] {
    order.push_back(2);
    loop.request_stop();
  });
  last.set_deadline(start_time + 1ms);
  last.set_deadline(start_time + 30ms);
  first.set_deadline(start_time + 10ms);
  canceled.set_deadline(start_time + 20ms);
  canceled.set_deadline(kNever);
  loop.run_until_stopped();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
  EXPECT_GE(read_clock(), start_time + 30ms);
}

TEST(EventLoopTest, BlocksAfterItsLastTimer) {
  EventLoop loop;
  Timer timer(loop, [] {});
  timer.set_deadline(read_clock() + 1ms);
  const std::jthread stopper([&] {
    std::this_thread::sleep_for(200ms);
    loop.request_stop();
  });
  const std::clock_t start_cpu_time = std::clock();
  loop.run_until_stopped();
  EXPECT_LT(std::clock() - start_cpu_time, CLOCKS_PER_SEC / 20);
}

TEST(EventLoopTest, RunsTasksFromAnotherThreadInOrderDespiteAnAlwaysDueTimer) {
  EventLoop loop(kBusyPollInterval);
  Timer timer(loop, [&] { timer.set_deadline(kDistantPast); });
  timer.set_deadline(kDistantPast);
  std::vector<int> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> order;
  const std::jthread producer([&] {
    for (const int value : expected) loop.post_task([&order, value] { order.push_back(value); });
    loop.post_task([&] { loop.request_stop(); });
  });
  loop.run_until_stopped();
  EXPECT_EQ(order, expected);
}

TEST(EventLoopTest, DoesNotCallAWatcherThatWasDestroyedInTheSameIteration) {
  EventLoop loop;
  const std::array descriptors{FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  std::array<std::unique_ptr<ReadWatcher>, 2> watchers;
  int call_count = 0;
  for (const int index : {0, 1}) {
    watchers[index] = std::make_unique<ReadWatcher>(loop, [&, index] {
      ++call_count;
      watchers[1 - index].reset();
      loop.request_stop();
    });
    watchers[index]->set_descriptor(descriptors[index].get());
  }
  loop.run_until_stopped();
  EXPECT_EQ(call_count, 1);
}

TEST(SignalWatcherTest, DeliversSigtermOnTheLoop) {
  EventLoop loop;
  int signal_count = 0;
  const SignalWatcher watcher(loop, [&] {
    ++signal_count;
    loop.request_stop();
  });
  std::raise(SIGTERM);
  EXPECT_EQ(signal_count, 0);
  loop.run_until_stopped();
  EXPECT_EQ(signal_count, 1);
}

}  // namespace
}  // namespace braidcast
