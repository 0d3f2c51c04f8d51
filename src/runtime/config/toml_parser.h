#pragma once

#include <toml++/toml.h>

#include <string_view>

namespace braidcast {

// toml++ limits the nesting of values but not of keys, and recurses once for each part of a dotted key.
inline constexpr int kMaxTomlKeyPartCount = 16;

// Parses every TOML input. Throws toml::parse_error, also for a key with more than kMaxTomlKeyPartCount parts.
toml::table parse_toml(std::string_view text, std::string_view source_name = {});

}  // namespace braidcast
