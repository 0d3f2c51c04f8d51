#include "runtime/loop/detached_task.h"

#include <gtest/gtest.h>
#include <pthread.h>

namespace braidcast {
namespace {

TEST(DetachedTaskTest, ReturnsAnInvalidFutureWhileNoThreadCanStart) {
  pthread_attr_t original_attributes;
  pthread_getattr_default_np(&original_attributes);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, std::size_t{1} << 60);
  pthread_setattr_default_np(&attributes);
  EXPECT_FALSE(start_detached_task([] { return 1; }).valid());
  pthread_setattr_default_np(&original_attributes);
  EXPECT_EQ(start_detached_task([] { return 1; }).get(), 1);
}

TEST(DetachedTaskTest, RepeatsAFunctionThatLackedMemory) {
  const auto count_calls = [call_count = 0]() mutable {
    return ++call_count == 1 ? throw std::bad_alloc() : call_count;
  };
  EXPECT_EQ(start_detached_task(count_calls).get(), 2);
}

}  // namespace
}  // namespace braidcast
