#include "runtime/revocation/token_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <charconv>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "runtime/address/stream_link.h"

namespace braidcast {
namespace {

constexpr std::size_t kTokenIdDigitCount = 16;
constexpr std::string_view kTokenPrefix = "braidcast-viewer-v";
constexpr std::size_t kMinTokenSize = 80;
constexpr std::size_t kMaxLineSize = 64 << 10;  // A link with a thousand seeders fits.

// A URL may have IDs of its own in its host, path and query values, so there only the start of a field counts.
bool has_token_id(std::string_view text, bool is_url) {
  for (std::size_t index = 0; index + kTokenIdDigitCount <= text.size(); ++index) {
    const bool starts_field = index == 0 || absl::StrContains(",;|:#", text[index - 1]);
    if ((starts_field || !is_url) && std::ranges::all_of(text.substr(index, kTokenIdDigitCount), absl::ascii_isxdigit))
      return true;
  }
  return false;
}

// Returns the fragment if `text` is a page's address. Text before the `#` that may name another token stays.
std::string_view strip_page_address(std::string_view text) {
  const std::size_t index = text.find("#braidcast-");
  if (index == std::string_view::npos) return text;
  const std::string address(text.substr(0, index));
  const bool is_url = absl::StartsWithIgnoreCase(address, "http://") || absl::StartsWithIgnoreCase(address, "https://");
  const bool has_separator = address.find_first_of(is_url ? " \t\r\n" : " \t\r\n,;|") != std::string::npos;
  const std::size_t token_index = address.find(kTokenPrefix);
  const bool has_token = token_index != std::string::npos && index - token_index >= kMinTokenSize;
  return has_separator || has_token || has_token_id(address, is_url) ? text : text.substr(index + 1);
}

bool covers_token(const IssuerKey& key, const ViewerToken& token) {
  if (key.scopes.empty()) return token.scopes.empty();
  if (key.certificate.scopes.count == 0) return true;
  return !token.scopes.empty() && std::ranges::all_of(token.scopes, [&](const Scope& scope) {
    return Claims{.scopes = key.certificate.scopes}.covers_stream(scope.prefix);
  });
}

}  // namespace

std::uint64_t parse_token_id(std::string_view text, std::string_view source, const IssuerKey& key) {
  std::uint64_t token_id = 0;
  const std::size_t digit_count = std::from_chars(text.begin(), text.end(), token_id, 16).ptr - text.begin();
  const bool has_id = digit_count == kTokenIdDigitCount;
  if (has_id) text.remove_prefix(digit_count);
  if (has_id && text.empty()) return token_id;
  text.remove_prefix(std::min(text.find_first_not_of(" \t,;"), text.size()));
  text = strip_page_address(text);
  if (text.find(kTokenPrefix) != text.rfind(kTokenPrefix))
    throw UserError("{} has several tokens, so nothing was revoked; expected one", source);
  try {
    const ViewerToken token = parse_stream_link(text).token;
    if (token.publisher_public_key != key.publisher_public_key) throw UserError("it belongs to another set of keys");
    if (!covers_token(key, token)) throw UserError("it covers streams that the key does not");
    const std::uint64_t claimed_id = token.credential.claims.token_id;
    if (has_id && claimed_id != token_id) throw UserError("its token has the ID {:016x}", claimed_id);
    return claimed_id;
  } catch (const UserError& error) {
    throw UserError("{} is neither an ID of {} hex digits nor a token of --key, so nothing was revoked: {}", source,
                    kTokenIdDigitCount, error.what());
  }
}

std::vector<std::uint64_t> read_token_ids(std::istream& input, std::string_view path, const IssuerKey& key) {
  std::vector<std::uint64_t> token_ids;
  std::string buffer(kMaxLineSize + 1, '\0');
  std::size_t line_number = 1;
  for (; token_ids.size() <= kMaxListedTokenCount && input.getline(buffer.data(), std::ssize(buffer)); ++line_number) {
    const absl::string_view line(buffer.data(), input.gcount() - (input.eof() ? 0 : 1));  // gcount includes a newline.
    const std::string text(absl::StripAsciiWhitespace(absl::StripPrefix(line, "\xEF\xBB\xBF")));
    if (!text.empty()) token_ids.push_back(parse_token_id(text, fmt::format("line {} of {}", line_number, path), key));
  }
  if (input.bad()) throw UserError("--token-file {}: cannot read the file: {}", path, format_errno());
  if (input.fail() && !input.eof()) {
    throw UserError("line {} of {} has over {} bytes, so nothing was revoked; expected one token per line", line_number,
                    path, kMaxLineSize);
  }
  return token_ids;
}

}  // namespace braidcast
