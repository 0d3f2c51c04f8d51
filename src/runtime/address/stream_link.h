// A link, braidcast://HOST:PORT[,HOST:PORT...]/TOKEN, holds all that a viewer needs.
#pragma once

#include <string>
#include <vector>

#include "protocol/keys.h"

namespace braidcast {

struct StreamLink {
  std::vector<std::string> seeders;  // As HOST:PORT, not yet resolved.
  ViewerToken token;
};

std::string format_stream_link(const StreamLink& link);

// Also accepts a token alone, which gives no seeders. Ignores a byte order mark, surrounding white space and the letter
// case of the scheme. Throws a UserError that does not quote the token.
StreamLink parse_stream_link(std::string_view text);

}  // namespace braidcast
