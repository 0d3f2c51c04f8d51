// Linked into every test and fuzzer.
#include "common/assert.h"

namespace {

[[maybe_unused]] const bool kWereAssertionsEnabled = braidcast::are_assertions_enabled.exchange(true);

}  // namespace
