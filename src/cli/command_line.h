#pragma once

#include <set>
#include <string>

#include "cli/command.h"

namespace braidcast {

// Runs the command that `arguments[1]` names, and returns the exit status.
int run_command_line(int argument_count, const char* const* arguments);

// Parses the running command's arguments and its --config file again, with the options that `add_options` binds to new
// variables. Logs each changed option that is not among `reloadable_names`. Thread-safe. Throws UserError.
void parse_command_again(const std::function<void(CLI::App&)>& add_options,
                         const std::set<std::string>& reloadable_names);

}  // namespace braidcast
