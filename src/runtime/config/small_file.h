// Readers for files that a user names. The size limit stops a video or a device from being read into memory.
#pragma once

#include <filesystem>
#include <istream>
#include <string>

namespace braidcast {

// Both throw a UserError that starts with `source_name` if the input is unreadable or has `size_limit` bytes or more.
std::string read_small_stream(std::istream& input, std::size_t size_limit, std::string_view source_name);
std::string read_small_file(const std::filesystem::path& path, std::size_t size_limit, std::string_view source_name);

}  // namespace braidcast
