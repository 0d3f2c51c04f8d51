#include "protocol/stream_names.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

bool is_alphanumeric(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9');
}

std::uint32_t hash_name(std::string_view name) {
  return name.empty() ? 0 : std::max(WireReader(compute_sha256(view_bytes(name))).read_u32(), 1U);
}

}  // namespace

bool is_valid_stream_name(std::string_view name) {
  char previous = '/';
  for (const char character : name) {
    const bool is_punctuation = std::string_view("-_./").find(character) != std::string_view::npos;
    if (!is_alphanumeric(character) && (!is_punctuation || previous == '/')) return false;
    previous = character;
  }
  return previous != '/' && name.size() <= kMaxStreamNameSize;
}

void validate_stream_name(std::string_view parameter, std::string_view name) {
  if (name.size() > kMaxStreamNameSize)
    throw UserError("{} has a name of {} bytes; expected at most {}", parameter, name.size(), kMaxStreamNameSize);
  if (is_valid_stream_name(name)) return;
  throw UserError(
      "{} has the name \"{}\"; expected a path such as league/match17, whose components have only ASCII letters, "
      "digits, '-', '_' and '.', and begin with a letter or a digit",
      parameter, name);
}

StreamNumber compute_stream_number(std::string_view name) { return hash_name(name); }

SiteId compute_site_id(std::string_view name) { return hash_name(name); }

std::vector<std::string_view> list_stream_prefixes(std::string_view name) {
  std::vector<std::string_view> prefixes(1);
  for (std::size_t size = 1; size <= name.size(); ++size) {
    if (size == name.size() || name[size] == '/') prefixes.push_back(name.substr(0, size));
  }
  return prefixes;
}

bool has_any_stream_prefix(std::string_view name, std::span<const std::string> prefixes) {
  return std::ranges::any_of(prefixes, [&](const std::string& prefix) { return has_stream_prefix(name, prefix); });
}

bool has_stream_prefix(std::string_view name, std::string_view prefix) {
  return std::ranges::count(list_stream_prefixes(name), prefix) > 0;
}

}  // namespace braidcast
