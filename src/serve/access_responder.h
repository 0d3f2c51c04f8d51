#pragma once

#include "protocol/cdn_access.h"
#include "serve/revocation_log.h"

namespace braidcast {

[[nodiscard]] bool has_expired(const Claims& claims, Duration unix_time);

// Returns a seeder's AccessAnswer in `buffer`, or nothing unless `payload` is an AccessQuery of a valid operator's
// token.
ByteView answer_access_query(ByteView payload, const SeederKey& key, const RevocationLog& revocations,
                             Duration unix_time, MessageBuffer& buffer);

}  // namespace braidcast
