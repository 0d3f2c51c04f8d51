#pragma once

#include <regex>
#include <string>

namespace braidcast {

// A transform for each integer option, because CLI11 reads a leading zero as the mark of an octal number.
inline std::string remove_leading_zeros(const std::string& text) {
  return std::regex_replace(text, std::regex(R"(^(\s*[+-]?)0+(?=\d))"), "$1", std::regex_constants::format_first_only);
}

}  // namespace braidcast
