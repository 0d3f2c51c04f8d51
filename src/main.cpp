#include <cstdio>
#include <cstdlib>

#include "cli/command_line.h"

int main(int argument_count, char** arguments) {
  const int status = braidcast::run_command_line(argument_count, arguments);
  std::fflush(stdout);
  // A detached thread that a disk or a name lookup blocks can resume at any time. exit() would destroy the logger and
  // the state of OpenSSL while that thread uses them.
  std::quick_exit(status);
}
