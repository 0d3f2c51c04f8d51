// The input of `revoke`.
#pragma once

#include <istream>
#include <vector>

#include "protocol/keys.h"

namespace braidcast {

inline constexpr std::size_t kMaxListedTokenCount = 2'000'000;

// `text` is a token ID, a token, a link, a page's address or a line of `token --with-id`. Throws a UserError that names
// `source` unless it stands for exactly one token of `key`.
std::uint64_t parse_token_id(std::string_view text, std::string_view source, const IssuerKey& key);

// Applies parse_token_id to each line that is not blank. It stops after more than kMaxListedTokenCount of them.
std::vector<std::uint64_t> read_token_ids(std::istream& input, std::string_view path, const IssuerKey& key);

}  // namespace braidcast
