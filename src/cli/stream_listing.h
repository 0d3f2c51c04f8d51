// The streams that a command's token covers.
#pragma once

#include "runtime/host/node_host.h"
#include "viewer/viewer.h"

namespace braidcast {

// Returns those with one of `prefixes`, ordered by name. It blocks, and throws a UserError if the seeders refuse the
// token or do not answer.
std::vector<StreamListEntry> fetch_stream_list(ViewerConfig viewer, NodeHostConfig host,
                                               const std::vector<std::string>& prefixes);
// A JSON object with the array "streams".
std::string format_stream_list(const std::vector<StreamListEntry>& streams);
void filter_stream_list(std::vector<StreamListEntry>& streams, const std::vector<std::string>& prefixes);
// Throws a UserError unless `token` covers some stream of each of the --streams `prefixes`.
void check_stream_prefixes(const ViewerToken& token, const std::vector<std::string>& prefixes);

}  // namespace braidcast
