// The text of a revocation file.
#pragma once

#include <filesystem>
#include <functional>

#include "protocol/token_messages.h"

namespace braidcast {

std::string format_revocation_line(const Revocation& revocation);
// It verifies no signature.
std::optional<Revocation> parse_revocation_line(const std::string& line);
// Whether `line` is as many hex digits as its token count requires.
[[nodiscard]] bool has_whole_line_size(const std::string& line);
// Whether `line` can be the start of a valid one. It cannot if its signature shows that it is a whole line with a wrong
// token count, or with up to two digits deleted.
[[nodiscard]] bool is_interrupted_line(const std::string& line, const Verifier& verifier);
// Whether `line` begins with `start`, and that includes digits of a token ID. Those before are common to many lines.
[[nodiscard]] bool is_start_of_line(const std::string& start, const std::string& line);

// Nothing shows which lines a run of zeros has replaced, or a truncation has removed. A server that has appended all
// lines that the file lacked adds this marker, the SHA-256 of `incomplete_line` in hex digits.
std::string format_repair_marker(const std::string& incomplete_line);
inline constexpr std::size_t kRepairMarkerSize = 64;

// Calls `handle_line` for each line that is not empty, and with an empty one for a short run of zeros at a line's end.
// A missing file has none. Bytes beyond `cached_size` come from the disk, because the page cache keeps data whose
// writeback has failed, and unreadable blocks there are zeros. Throws std::system_error.
void read_revocation_lines(const std::filesystem::path& path, std::int64_t cached_size,
                           const std::function<void(const std::string&)>& handle_line);

}  // namespace braidcast
