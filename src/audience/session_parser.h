#pragma once

#include <functional>
#include <optional>
#include <span>

#include "serve/session_record.h"

namespace braidcast {

// `text` is exactly 16 hex digits, as token and session IDs are.
std::optional<std::uint64_t> parse_hex_id(std::string_view text);

// The inverse of format_session_record, for each line of `lines`, which it overwrites. It ignores blank lines and
// unknown fields, and returns the number of other lines that are no record.
std::uint64_t parse_session_records(std::string& lines, const std::function<void(const SessionRecord&)>& add_record);

}  // namespace braidcast
