#include "runtime/config/small_file.h"

#include <fstream>

#include "common/error.h"
#include "common/file_descriptor.h"

namespace braidcast {

std::string read_small_stream(std::istream& input, std::size_t size_limit, std::string_view source_name) {
  std::string text(size_limit, '\0');
  text.resize(input.read(text.data(), std::ssize(text)).gcount());
  if (input.bad()) throw UserError("{}: cannot read the file: {}", source_name, format_errno());
  if (!input.eof()) throw UserError("{}: the file has {} bytes or more; expected fewer", source_name, size_limit);
  text.shrink_to_fit();
  return text;
}

std::string read_small_file(const std::filesystem::path& path, std::size_t size_limit, std::string_view source_name) {
  std::ifstream file(path, std::ios::binary);
  if (!file.is_open()) throw UserError("{}: cannot read the file: {}", source_name, format_errno());
  return read_small_stream(file, size_limit, source_name);
}

}  // namespace braidcast
