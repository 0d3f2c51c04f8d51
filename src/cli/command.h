#pragma once

#include <functional>

namespace CLI {
class App;
}

namespace braidcast {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;     // The command ran and failed.
inline constexpr int kExitUsageError = 2;  // A bad option or input; also the result of an uncaught UserError.
// The others are for `publish`. After each, a retry on a file would publish it again.
inline constexpr int kExitLate = 3;        // The stream has all of the input, but a part of it was late.
inline constexpr int kExitIncomplete = 4;  // The stream lacks a part of a file that can no longer be published.
inline constexpr int kExitUnknown = 5;     // No commit shows whether the stream has all of the input.

// Runs a command after its options are parsed, and returns the exit status.
using CommandRunner = std::function<int()>;

// Adds a command's options to `parser`. The runner owns the variables that they are bound to.
using CommandConfigurator = CommandRunner(CLI::App& parser);

#define BRAIDCAST_COMMAND(name, configure, description) CommandConfigurator configure;
#include "cli/commands.inc"
#undef BRAIDCAST_COMMAND

}  // namespace braidcast
