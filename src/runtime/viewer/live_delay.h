#pragma once

namespace braidcast {

// A segment takes a second to ingest, and leaves the seeders' window after 30.
inline constexpr int kMinLiveDelayMs = 1100;
inline constexpr int kMaxLiveDelayMs = 25'000;

}  // namespace braidcast
