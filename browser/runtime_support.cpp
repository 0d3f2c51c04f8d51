// What the libraries expect from an operating system and from the C++ runtime.
#include <cxxabi.h>
#include <sodium.h>

#include <cstdlib>
#include <cstring>
#include <exception>

#include "worker_imports.h"

extern "C" {

void* __cxa_allocate_exception(std::size_t size) noexcept { return std::malloc(size); }

// Every exception of the viewer derives from std::exception alone. It becomes a JavaScript error, after which the
// module is not called again.
void __cxa_throw(void* exception, std::type_info* /*type*/, void (* /*destroy*/)(void*)) {
  const char* message = static_cast<std::exception*>(exception)->what();
  throw_error(message, std::strlen(message));
}

void randombytes_buf(void* output, std::size_t size) { fill_random(output, size); }
}
