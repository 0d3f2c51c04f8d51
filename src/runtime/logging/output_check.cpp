#include "runtime/logging/output_check.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <regex>

#include "common/error.h"
#include "common/file_descriptor.h"

namespace braidcast {
namespace {

constexpr std::size_t kProbeSize = 1024;

// Such as /dev/stdout, whose file the shell has opened.
bool is_descriptor_path(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.parent_path();
  return directory == "/dev" || directory == "/dev/fd" || directory == "/proc/self/fd";
}

}  // namespace

void check_output_format(std::string_view option, const std::filesystem::path& path, const OutputFormat& format) {
  if (std::error_code error; !is_regular_file(path, error) || is_descriptor_path(path)) return;
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (char character = 0; text.size() < kProbeSize && file >> character;) {
    if (character != 0) text += character;  // A power loss can leave zeros in a file.
  }
  if (file.fail() && !file.eof())
    throw_file_error(errno, fmt::format("{} {}: cannot read the file", option, path.string()));
  if (!text.empty() && !std::regex_search(text, std::regex(format.pattern), std::regex_constants::match_continuous)) {
    throw UserError("{} is {}, which holds other data; expected a new file or {}", option, path.string(), format.name);
  }
}

void check_distinct_outputs(std::string_view option, const std::filesystem::path& path, std::string_view other_option,
                            const std::filesystem::path& other_path) {
  if (path.empty() || other_path.empty()) return;
  struct stat status {};
  struct stat other_status {};
  const bool is_same = stat(path == "-" ? "/dev/stdout" : path.c_str(), &status) == 0
                           ? stat(other_path.c_str(), &other_status) == 0 && !S_ISCHR(status.st_mode) &&
                                 status.st_dev == other_status.st_dev && status.st_ino == other_status.st_ino
                           : absolute(path).lexically_normal() == absolute(other_path).lexically_normal();
  if (is_same) throw UserError("{} and {} are both {}; expected two files", option, other_option, path.string());
}

void throw_file_error(int error, const std::string& message) {
  const std::string text = fmt::format("{}: {}", message, format_errno(error));
  constexpr std::array kRuntimeErrors{ENOSPC, EDQUOT, EFBIG, EIO, EPIPE, ENOMEM, EMFILE, ENFILE};
  if (std::ranges::count(kRuntimeErrors, error) != 0) throw std::runtime_error(text);
  throw UserError("{}", text);
}

}  // namespace braidcast
