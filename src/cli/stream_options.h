// The options that name streams.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace braidcast {

// Adds --streams, a list of prefixes of stream names.
void add_stream_prefixes_option(CLI::App& parser, std::vector<std::string>& values, const std::string& description);
// Returns the prefixes of scopes for the values of --streams, where "*" is the empty prefix. It omits those that
// another one covers. Throws a UserError for an invalid name, or for more than kMaxScopeCount.
std::vector<std::string> parse_stream_prefixes(const std::vector<std::string>& values);

}  // namespace braidcast
