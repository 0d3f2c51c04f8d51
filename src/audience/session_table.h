#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "serve/session_record.h"

namespace braidcast {

// The earliest record in which a session had these totals of skips and stalls.
struct Incident {
  std::uint64_t session_id = 0;
  std::int64_t unix_time_ms = 0;
  std::uint32_t age_ms = 0;
  std::uint32_t skipped_segments = 0;
  std::uint32_t stalls = 0;
  std::uint32_t loss_ppm = 0;
  std::uint32_t rtt_ms = 0;
  std::uint8_t last_skip_reason = 0;
};

// One period of a session. Its counters are its own share of the session's totals.
struct SessionPeriod {
  SessionRecord record;                    // The newest, with those counters.
  std::int64_t session_start_time_ms = 0;  // This and the next two are Unix times.
  std::int64_t begin_time_ms = 0;          // Not before the first played segment.
  std::int64_t end_time_ms = 0;
  bool has_started = false;  // The session has played a segment in this period or before.
  bool has_startup = false;  // It played its first in this period.
  bool is_last = false;
  std::int64_t denial_time_ms = 0;  // The Unix time of the denial in `record.end`, which has ended the session.
};

struct Sessions {
  std::vector<SessionPeriod> periods;  // By session ID, then in order.
  std::vector<Incident> incidents;     // The same. Their counts are increases.
  std::int64_t first_time_ms = 0;      // Of the records.
  std::int64_t last_time_ms = 0;
};

// Reduces the records of all seeders to the newest of each period. The result depends neither on their order nor on
// how often each occurs.
class SessionTable {
 public:
  // May be called from several threads.
  void add_record(const SessionRecord& record);
  [[nodiscard]] Sessions extract_sessions() &&;

 private:
  static constexpr std::size_t kShardCount = 1024;

  struct Denial {
    std::int64_t age_ms = 0;  // Of the session.
    ConnectionEnd end = ConnectionEnd::kNone;

    auto operator<=>(const Denial&) const = default;
  };

  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_map<std::pair<std::uint64_t, std::uint32_t>, SessionRecord> periods;
    absl::flat_hash_map<std::tuple<std::uint64_t, std::uint32_t, std::uint32_t>, Incident> incidents;
    // The latest for each session ID and token ID.
    absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, Denial> denials;
    std::int64_t first_time_ms = INT64_MAX;
    std::int64_t last_time_ms = 0;
  };

  Shard& get_shard(std::uint64_t session_id) { return shards_[session_id / (UINT64_MAX / kShardCount + 1)]; }
  void apply_denial(SessionPeriod& last_period);

  std::vector<Shard> shards_{kShardCount};  // By the high bits of the session ID.
};

}  // namespace braidcast
