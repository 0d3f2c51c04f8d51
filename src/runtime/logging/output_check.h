#pragma once

#include <filesystem>
#include <string_view>

namespace braidcast {

struct OutputFormat {
  std::string_view name;
  const char* pattern;  // A regular expression for the first characters, without white space.
};

// A crash may have cut its first line short.
inline constexpr OutputFormat kEventLogFormat{"an event log", R"(\{"event":"[\w",]*("time_ms":|\{"event":|$))"};
inline constexpr OutputFormat kSessionLogFormat{"a session log", R"(\{[session":]*(\{"session":|$)|\{"session":")"};
inline constexpr OutputFormat kSimulationLogFormat{"a simulation's event log", R"(\{"time_ms":[^,]+,"node":)"};
inline constexpr OutputFormat kJsonReportFormat{"a JSON report", R"(\{"title":".*","passed":)"};
inline constexpr OutputFormat kAudienceReportFormat{"an audience report", R"(\{"unique_tokens":)"};
inline constexpr OutputFormat kHtmlReportFormat{"an HTML report",
                                                R"(<!doctypehtml><htmllang="en"><metacharset="utf-8"><title>)"};

// Throws UserError if `path` is a file with content in another format, so that a mistyped path damages no key or
// recording.
void check_output_format(std::string_view option, const std::filesystem::path& path, const OutputFormat& format);

// Throws UserError if both options name one pipe, socket or file, which need not exist yet. `path` may be "-", for
// standard output.
void check_distinct_outputs(std::string_view option, const std::filesystem::path& path, std::string_view other_option,
                            const std::filesystem::path& other_path);

// Throws `message` with the description of `error`, an errno value: as std::runtime_error if the disk or a resource has
// failed, and otherwise as UserError.
[[noreturn]] void throw_file_error(int error, const std::string& message);

}  // namespace braidcast
