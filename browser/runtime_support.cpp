// What the libraries expect from an operating system and from the C++ runtime.
#include <absl/base/internal/raw_logging.h>
#include <cxxabi.h>
#include <sodium.h>

#include <cstdlib>
#include <cstring>
#include <exception>

#include "common/assert.h"
#include "worker_imports.h"

constinit std::atomic<bool> braidcast::are_assertions_enabled = false;

void braidcast::abort_on_failed_assertion(const char* condition, const char* /*file*/, int /*line*/) {
  throw_error(condition, std::strlen(condition));
}

extern "C" {

void* __cxa_allocate_exception(std::size_t size) noexcept { return std::malloc(size); }

// Every exception of the viewer derives from std::exception alone. It becomes a JavaScript error, after which the
// module is not called again.
void __cxa_throw(void* exception, std::type_info* /*type*/, void (* /*destroy*/)(void*)) {
  const char* message = static_cast<std::exception*>(exception)->what();
  throw_error(message, std::strlen(message));
}

// Only libsodium's portable implementations are compiled, so there is nothing to select.
int sodium_init() { return 0; }
void sodium_misuse() { std::abort(); }
void randombytes_buf(void* output, std::size_t size) { fill_random(output, size); }
}

// Abseil's containers log only failed checks.
void absl::raw_logging_internal::RawLog(absl::LogSeverity /*severity*/, const char* /*file*/, int /*line*/,
                                        const char* format, ...) {
  throw_error(format, std::strlen(format));
}
