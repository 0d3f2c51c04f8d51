// Helpers for tests of the publisher and the seeders in virtual time.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {

// `seeder_count` seeders, and 12 viewers who use about half of their capacity. Nothing fails.
inline Scenario make_pool_scenario(int seeder_count, double duration_s, std::uint64_t seed = 1) {
  return {.name = "pool",
          .seed = seed,
          .duration_s = duration_s,
          .seeders =
              {{.name = "edge", .count = seeder_count, .upload_cap_mbps = {120.0 / seeder_count}, .rtt_ms = {0, 20}}},
          .viewers = {{.name = "home", .count = 12, .join_s = {0, 2}, .loss_percent = {0, 5}, .rtt_ms = {20, 200}}}};
}

inline Fault make_fault(double at_s, FaultAction action, std::string_view target, std::optional<double> duration_s,
                        int count = 1) {
  return {.at_s = at_s, .action = action, .target = std::string(target), .count = count, .duration_s = duration_s};
}

// The indexes in the source of the segments that `node` published or played, in order. A publisher's clock may be
// wrong by whole hours.
template <typename EventType>
std::vector<int> find_source_indexes(const SimulationResult& result, NodeIndex node) {
  std::vector<int> indexes;
  for (const auto& [time, event] : result.find_events<EventType>(node)) {
    Commit commit;
    if constexpr (std::is_same_v<EventType, PlayedEvent>) {
      commit = event.segment.commit;
    } else {
      commit = event.commit;
    }
    if (commit.media_size == 0) continue;  // An end marker is no segment of the source.
    const StreamTime ingest_time = commit.descriptor.ingest_time;
    indexes.push_back(
        static_cast<int>(std::lround(to_seconds((ingest_time.time_since_epoch() - kStreamStartUnixTime) % 1h))));
  }
  return indexes;
}

// Expects that each viewer played the source in order and without repetition up to its last segment, and missed at
// most `max_missed_count` segments after its first.
inline void expect_continued_playback(const SimulationResult& result, int max_missed_count) {
  const NodeRange viewers = result.world.get_viewers();
  for (NodeIndex viewer = viewers.begin; viewer < viewers.end; ++viewer) {
    const std::vector<int> indexes = find_source_indexes<PlayedEvent>(result, viewer);
    SCOPED_TRACE(result.world.format_node(viewer) + " played " + testing::PrintToString(indexes));
    ASSERT_FALSE(indexes.empty());
    EXPECT_EQ(std::ranges::adjacent_find(indexes, std::greater_equal{}), indexes.end());
    EXPECT_LE(indexes.front(), 3);
    EXPECT_EQ(indexes.back(), result.world.get_scenario().duration_s - 1);
    EXPECT_LE(indexes.back() - indexes.front() + 1 - std::ssize(indexes), max_missed_count);
  }
}

inline std::string collect_log(const SimulationResult& result, NodeIndex node) {
  std::string log;
  for (const auto& [time, event] : result.find_events<LogEvent>(node)) log += event.message + '\n';
  return log;
}

}  // namespace braidcast
