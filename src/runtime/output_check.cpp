#include "runtime/output_check.h"

#include <fstream>

#include "common/error.h"

namespace braidcast {
namespace {

constexpr std::size_t kProbeSize = 256;

// Such as /dev/stdout, whose file the shell has opened.
bool is_descriptor_path(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.parent_path();
  return directory == "/dev" || directory == "/dev/fd" || directory == "/proc/self/fd";
}

}  // namespace

void check_output_format(std::string_view option, const std::filesystem::path& path, const OutputFormat& format) {
  if (std::error_code error; !is_regular_file(path, error) || is_descriptor_path(path)) return;
  std::string text(kProbeSize, '\0');
  std::ifstream(path, std::ios::binary).read(text.data(), kProbeSize);
  // A power loss can leave zeros in a file.
  std::erase_if(text, [](unsigned char character) { return character == 0 || std::isspace(character) != 0; });
  if (!text.empty() && !text.starts_with(format.signature)) {
    throw UserError("{} is {}, which holds other data; expected a new file or {}", option, path.string(), format.name);
  }
}

void check_distinct_outputs(std::string_view option, const std::filesystem::path& path, std::string_view other_option,
                            const std::filesystem::path& other_path) {
  if (path.empty() || other_path.empty()) return;
  std::error_code error;
  const bool is_same = exists(path, error)
                           ? equivalent(path, other_path, error)
                           : absolute(path).lexically_normal() == absolute(other_path).lexically_normal();
  if (is_same) throw UserError("{} and {} are both {}; expected two files", option, other_option, path.string());
}

}  // namespace braidcast
