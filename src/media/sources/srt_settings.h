#pragma once

#include "media/sources/input_url.h"

namespace braidcast {

inline constexpr int kMaxSrtLatencyMs = 10'000;

struct SrtSettings {
  bool is_listener = false;
  int latency_ms = 120;  // As in libsrt.
  std::string passphrase;
  std::string stream_id;  // Percent-decoded.

  // Whether a listener admits a caller that sends `caller_stream_id`.
  [[nodiscard]] bool accepts_stream_id(const std::string& caller_stream_id) const;
};

// Throws UserError.
SrtSettings parse_srt_settings(const InputUrl& url);

}  // namespace braidcast
