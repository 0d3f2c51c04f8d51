// Finds a viewer's failed senders when no job can time out, because no sender has shown that its part exists.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// How long beyond its round trip a sender may leave a poll unanswered. It is polled several times within this.
inline constexpr Duration kPollTimeout = 250ms;

// When to poll `path` if all senders stay silent, or kNever.
[[nodiscard]] TimePoint compute_silence_poll_time(const FetchState& state, const Path& path);
// Whether `path` has left polls unanswered while another sender was heard.
[[nodiscard]] bool has_poll_timeout(const FetchState& state, const Path& path);

}  // namespace braidcast
