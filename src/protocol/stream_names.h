// The names of streams and sites, and their numbers on the wire. A stream's name is a path, such as league/match17.
// The empty name is that of the default stream, and as a prefix it covers every stream.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/identifiers.h"

namespace braidcast {

inline constexpr std::size_t kMaxStreamNameSize = 96;

// Components of ASCII letters, digits, '-', '_' and '.', each beginning with a letter or a digit, separated by '/'.
// Such a name needs no escaping in a URL, a file path or a metric's label.
[[nodiscard]] bool is_valid_stream_name(std::string_view name);
// Throws a UserError that names `parameter` unless is_valid_stream_name.
void validate_stream_name(std::string_view parameter, std::string_view name);

// kDefaultStream only for the empty name.
[[nodiscard]] StreamNumber compute_stream_number(std::string_view name);
// kDefaultSite only for the empty name.
[[nodiscard]] SiteId compute_site_id(std::string_view name);

// For a/b: the empty prefix, a and a/b. They are views of `name`.
[[nodiscard]] std::vector<std::string_view> list_stream_prefixes(std::string_view name);
[[nodiscard]] bool has_stream_prefix(std::string_view name, std::string_view prefix);
[[nodiscard]] bool has_any_stream_prefix(std::string_view name, std::span<const std::string> prefixes);

}  // namespace braidcast
