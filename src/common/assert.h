// Assertions of internal invariants. Input from a user or from the network is validated, never asserted.
#pragma once

#include <atomic>

namespace braidcast {

// True in tests, fuzzers and `sim`, and if the environment has BRAIDCAST_ASSERTIONS. A production process does
// not evaluate assertions, because all seeders get the same input and one violation would abort the whole pool.
extern std::atomic<bool> are_assertions_enabled;

[[noreturn]] void abort_on_failed_assertion(const char* condition, const char* file, int line);

}  // namespace braidcast

// `condition` must have no side effect.
#define BRAIDCAST_ASSERT(condition)                                                          \
  do {                                                                                       \
    if (::braidcast::are_assertions_enabled.load(std::memory_order_relaxed) && !(condition)) \
      ::braidcast::abort_on_failed_assertion(#condition, __FILE__, __LINE__);                \
  } while (false)
