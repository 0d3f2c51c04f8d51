#include "runtime/config/toml_parser.h"

#include <fmt/core.h>

#include <algorithm>

namespace braidcast {
namespace {

// Returns the index after the string that starts at `start_index`, by the four forms of TOML 1.0, section "String".
std::size_t find_string_end(std::string_view text, std::size_t start_index) {
  const char quote = text[start_index];
  const bool is_multiline = text.substr(start_index).starts_with(std::string(3, quote));
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  for (std::size_t index = start_index + delimiter.size(); index < text.size(); ++index) {
    if (text[index] == '\\' && quote == '"') {
      ++index;
    } else if (text.substr(index).starts_with(delimiter)) {
      return is_multiline ? text.find_first_not_of(quote, index) : index + 1;  // Its content may end with quotes.
    }
  }
  return text.size();
}

// Outside strings and comments, only a key has more than one dot between two separators.
void check_key_part_counts(std::string_view text) {
  int part_count = 1;
  for (std::size_t index = 0; index < text.size();) {
    const char character = text[index];
    if (character == '\n' || character == '=' || character == ',') part_count = 1;
    if (character == '.' && ++part_count > kMaxTomlKeyPartCount) {
      const auto line = static_cast<toml::source_index>(1 + std::ranges::count(text.substr(0, index), '\n'));
      throw toml::parse_error(
          fmt::format("a key has over {} dotted parts; expected fewer", kMaxTomlKeyPartCount).c_str(),
          toml::source_position{line, 1});
    }
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
    } else {
      index = character == '#' ? text.find('\n', index) : index + 1;
    }
  }
}

}  // namespace

toml::table parse_toml(std::string_view text, std::string_view source_name) {
  check_key_part_counts(text);
  return toml::parse(text, source_name);
}

}  // namespace braidcast
