#pragma once

#include <functional>

namespace CLI {
class App;
}

namespace braidcast {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;     // The command ran and failed.
inline constexpr int kExitUsageError = 2;  // A bad option or input; also the result of an uncaught UserError.
// `publish` has reached the end of its file despite an error, so a retry would repeat the file.
inline constexpr int kExitCompletedWithError = 3;

// Runs a command after its options are parsed, and returns the exit status.
using CommandRunner = std::function<int()>;

// Adds a command's options to `parser`. The runner owns the variables that they are bound to.
using CommandConfigurator = CommandRunner(CLI::App& parser);

#define BRAIDCAST_COMMAND(name, configure, description) CommandConfigurator configure;
#include "cli/commands.inc"
#undef BRAIDCAST_COMMAND

}  // namespace braidcast
