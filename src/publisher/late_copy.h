// Compares a live input with the published segments that have its timestamps. That also finds a copy whose lag is
// beyond the reach of a lock, for as long as the seeders have the commits.
#pragma once

#include "protocol/control_messages.h"
#include "publisher/succession.h"

namespace braidcast {

// The seeders' window, and the longest wait for an input to reach its start.
inline constexpr Duration kMaxComparedLag = kRetentionDuration + kMaxCopyLag;

// Whether one run of the input has all the timestamps of `commit`, and so would have its bytes if it were a copy.
bool covers_timestamps(const InputBuffer& buffer, const Commit& commit);

// Whether the input is a copy of the feed of `predecessor` that lags by over kMaxCopyLag. Returns std::nullopt until
// the input can tell.
std::optional<bool> detect_very_late_copy(const SuccessionContext& context, const Predecessor& predecessor);

}  // namespace braidcast
