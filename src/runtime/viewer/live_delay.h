#pragma once

namespace braidcast {

// The shortest segment takes 100 ms to ingest, and leaves the seeders' window after 30.
inline constexpr int kMinLiveDelayMs = 200;
inline constexpr int kMaxLiveDelayMs = 25'000;

}  // namespace braidcast
