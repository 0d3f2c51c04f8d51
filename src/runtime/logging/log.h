// Messages for the operator. They go to standard error, one line each, and never block the caller.
#pragma once

#include <fmt/core.h>

#include <string>

namespace braidcast {

enum class LogLevel { kInfo, kWarning, kError };

// Call before any thread starts. `name` prefixes each line. Without this call, messages are written synchronously.
void start_logging(std::string_view name);
// Waits briefly until all messages are written.
void flush_log();

// Applied to every message, since it may quote user input: escapes control characters and redacts keys and tokens.
std::string sanitize_log_message(std::string_view message);

void write_log(LogLevel level, std::string_view message);

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kInfo, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kWarning, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kError, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace braidcast
