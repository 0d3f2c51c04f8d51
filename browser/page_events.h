// The clock and the events of site/viewer_core.js.
#pragma once

#include <cerrno>  // nlohmann omits it.
#include <nlohmann/json.hpp>

#include "common/bytes.h"
#include "common/time.h"
#include "worker_imports.h"

namespace braidcast {

using Json = nlohmann::json;

inline TimePoint read_clock() { return TimePoint(from_milliseconds(read_clock_ms())); }

inline void post_json(const Json& event, ByteView record = {}) {
  const std::string text = event.dump();
  post_event(text.data(), text.size(), record.data(), record.size());
}

}  // namespace braidcast
