#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "cli/command_line.h"
#include "common/assert.h"
#include "protocol/extensions.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

int main(int argument_count, char** arguments) {
  braidcast::are_assertions_enabled = std::getenv("BRAIDCAST_ASSERTIONS") != nullptr;
  braidcast::are_test_extensions_enabled = std::getenv("BRAIDCAST_TEST_EXTENSIONS") != nullptr;
  const int status = braidcast::run_command_line(argument_count, arguments);
  std::fflush(stdout);
#ifdef __SANITIZE_ADDRESS__
  __lsan_do_leak_check();
#endif
  // A detached thread that a disk or a name lookup blocks can resume at any time. exit() would destroy the logger and
  // the state of OpenSSL while that thread uses them. Unlike quick_exit, _exit keeps ThreadSanitizer's status.
  _exit(status);
}
