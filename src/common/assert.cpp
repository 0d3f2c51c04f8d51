#include "common/assert.h"

#include <cstdio>
#include <cstdlib>

namespace braidcast {

constinit std::atomic<bool> are_assertions_enabled = false;

void abort_on_failed_assertion(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: assertion failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace braidcast
