#pragma once

#include "protocol/cdn_access.h"
#include "serve/revocation_log.h"

namespace braidcast {

// Returns kGranted unless the token has expired, or is revoked for `stream_name`.
AccessResult check_claims(const Claims& claims, std::string_view stream_name, const RevocationLog& revocations,
                          std::uint64_t unix_time_s);

// Returns a seeder's AccessAnswer in `buffer`, or nothing unless `payload` is an AccessQuery of a valid operator's
// token.
ByteView answer_access_query(ByteView payload, const SeederKey& key, const RevocationLog& revocations,
                             Duration unix_time, MessageBuffer& buffer);

}  // namespace braidcast
