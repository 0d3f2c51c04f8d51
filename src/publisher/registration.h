#pragma once

#include <algorithm>
#include <map>

#include "protocol/control_messages.h"

namespace braidcast {

// One feed may reach two publishers this far apart without either taking over when it stalls or ends.
inline constexpr Duration kMaxFeedOffset = 300ms;
// Set in the ID that a standby offers if its feed is another encoder's, or has lost packets lately. In the ID of a
// successor, it asks that standby to take over only if it has lost none.
inline constexpr StandbyId kInexactFeedFlag = 2;

// A segment that three seeders have acknowledged.
struct ReplicatedSegment {
  SegmentNumber epoch = 0;
  SegmentNumber segment = 0;
  TimePoint time{};  // Since when.
};

// How long after that a seeder must have acknowledged it too. It then delays a commit no longer than a failed one.
constexpr Duration compute_lag_timeout(Duration heartbeat_interval) { return heartbeat_interval + 500ms; }

// The latest accepted heartbeat of one of a seeder's sessions. A seeder has one for each address of the publisher, and
// one through relays.
struct SessionState {
  std::uint64_t id = 0;
  std::uint32_t sequence = 0;
  Endpoint source;
  TimePoint time = kDistantPast;
};

// What a publisher knows of one seeder process.
struct Registration {
  Heartbeat heartbeat;  // The latest that was accepted.
  TimePoint heartbeat_time{};
  TimePoint session_start_time{};
  TimePoint live_start_time{};  // Of this session's latest period of being live.
  Duration heartbeat_interval = kFastHeartbeatInterval;
  Endpoint member_endpoint;
  std::optional<MemberRecord> record;  // Present while it is in the directory.
  int bucket_index = 0;
  bool is_live = false;
  bool is_relayed = false;
  bool is_fed = false;
  bool is_unfed_gateway = false;  // It replaces a feed that its site lacks, by fetching from other sites.
  ProcessId process_id = 0;
  TimePoint route_time{};  // Of the latest heartbeat on its route: from its source address, and relayed if it is.
  std::vector<SessionState> sessions;
  int required_timely_count = 0;       // The consecutive segments that it must acknowledge in time to stop lagging.
  TimePoint late_start_time = kNever;  // Since when it has been fed, and late with every segment.
  TimePoint feed_resume_time = kDistantPast;  // Unless kDistantPast, it fetches from peers, whose paths may be better.

  [[nodiscard]] SiteId get_site() const { return heartbeat.site; }
  [[nodiscard]] bool is_lagging() const { return is_live && required_timely_count > 0; }
  [[nodiscard]] bool holds_segment(SegmentNumber epoch, SegmentNumber segment) const {
    return is_live && heartbeat.epoch == epoch && heartbeat.acknowledgements.has_segment(segment);
  }
  [[nodiscard]] bool is_route_silent(TimePoint now) const {
    return now - route_time >= heartbeat_interval + kFastHeartbeatInterval;
  }
  // Whether its reports about the other publishers count. At the slow interval they are up to 1 s old.
  [[nodiscard]] bool is_voter() const { return is_live && heartbeat_interval == kFastHeartbeatInterval; }
};

// One for each process, by one of the source addresses of its heartbeats.
using Registrations = std::map<Endpoint, Registration>;

// The value that `get_report`, which returns an optional, finds in the heartbeats of most live seeders.
template <typename Getter>
auto find_majority_report(const Registrations& registrations, Getter get_report) {
  using Vote = std::invoke_result_t<Getter, const Heartbeat&>;
  std::map<Vote, int> vote_counts;
  int live_count = 0;
  for (const auto& [endpoint, registration] : registrations) {
    live_count += registration.is_live;
    if (registration.is_live) ++vote_counts[get_report(registration.heartbeat)];
  }
  const auto entry = std::ranges::find_if(vote_counts, [&](const auto& each) { return 2 * each.second > live_count; });
  return entry == vote_counts.end() ? Vote{} : entry->first;
}

}  // namespace braidcast
