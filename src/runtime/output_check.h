#pragma once

#include <filesystem>
#include <string_view>

namespace braidcast {

struct OutputFormat {
  std::string_view name;
  std::string_view signature;  // The first characters, without white space.
};

inline constexpr OutputFormat kEventLogFormat{"an event log", "{"};
inline constexpr OutputFormat kJsonReportFormat{"a JSON report", R"({"title":)"};
inline constexpr OutputFormat kHtmlReportFormat{"an HTML report",
                                                R"(<!doctypehtml><htmllang="en"><metacharset="utf-8"><title>)"};

// Throws UserError if `path` is a file with content in another format, so that a mistyped path damages no key or
// recording.
void check_output_format(std::string_view option, const std::filesystem::path& path, const OutputFormat& format);

// Throws UserError if both options name one regular file, which need not exist yet.
void check_distinct_outputs(std::string_view option, const std::filesystem::path& path, std::string_view other_option,
                            const std::filesystem::path& other_path);

}  // namespace braidcast
