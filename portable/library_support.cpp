// Replaces the parts of libsodium and Abseil that are not compiled. The platform defines randombytes_buf.
#include <absl/base/internal/raw_logging.h>
#include <sodium.h>

#include <cstdlib>
#include <stdexcept>

// Only libsodium's portable implementations are compiled, so there is nothing to select.
int sodium_init() { return 0; }
void sodium_misuse() { std::abort(); }

// Abseil's containers log only failed checks.
void absl::raw_logging_internal::RawLog(absl::LogSeverity /*severity*/, const char* /*file*/, int /*line*/,
                                        const char* format, ...) {
  throw std::logic_error(format);
}
