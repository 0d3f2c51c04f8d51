#include "testbed/report/file_io.h"

#include <cstring>
#include <fstream>
#include <sstream>

#include "common/error.h"
#include "runtime/logging/output_check.h"

namespace braidcast {

std::string read_file(const std::filesystem::path& path) {
  // A device may never end.
  if (std::error_code error; is_other(path, error)) throw UserError("{} is not a regular file", path.string());
  const std::ifstream file(path, std::ios::binary);
  if (!file) throw UserError("cannot read {}: {}", path.string(), std::strerror(errno));
  std::ostringstream content;
  content << file.rdbuf();
  return std::move(content).str();
}

void write_file(const std::filesystem::path& path, std::string_view content) {
  std::ofstream file(path, std::ios::binary);
  if (!(file << content << std::flush)) throw_file_error(errno, "cannot write " + path.string());
}

}  // namespace braidcast
