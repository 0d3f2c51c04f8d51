#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/node.h"
#include "serve/denials.h"

namespace braidcast {

// Counts the viewers of the tokens that other seeders report to this one, and remembers the viewers that exceed their
// token's limit, by its own count or by another seeder's. The latest viewers stay, so that a restart always plays.
class ViewerCounter {
 public:
  ViewerCounter(const MessageKey& control_key, NodeOutput& output, Duration unix_time_offset = {})
      : control_key_(control_key), output_(output), unix_time_offset_(unix_time_offset) {}

  void receive_report(TimePoint now, const Endpoint& source, const ViewerReport& report);
  // Call it at least once a second.
  void count_viewers(TimePoint now);

  [[nodiscard]] const std::shared_ptr<const ViewerKeySet>& get_excess_viewers() const { return excess_viewers_; }

 private:
  // Over all of a viewer's connections.
  struct Session {
    StreamTime start_time;  // Orders the viewers.
    // The latest interval without a gap in its requests, during which it counts.
    StreamTime activity_start_time;
    StreamTime request_time;
    int short_interval_count = 0;      // Consecutive ones, before the latest interval.
    StreamTime periodic_start_time{};  // Since then, its gaps count as activity.

    [[nodiscard]] bool is_periodic() const;
    [[nodiscard]] bool is_active(StreamTime sample_time, bool counts_gaps) const;
    void add_activity(const ViewerActivity& activity);
  };
  struct Token {
    std::size_t viewer_limit = 0;
    absl::flat_hash_map<std::uint32_t, Session> sessions;  // By viewer ID.
  };

  void count_token_viewers(TimePoint now, StreamTime sample_time, std::uint64_t token_id, Token& token);
  void deny_viewer(TimePoint now, const ViewerKey& viewer);

  MessageKey control_key_;
  NodeOutput& output_;
  Duration unix_time_offset_;
  TimePoint count_time_ = kDistantPast;
  absl::flat_hash_map<std::uint64_t, Token> tokens_;
  std::size_t session_count_ = 0;
  absl::flat_hash_map<ViewerKey, TimePoint> denial_expiry_times_;
  bool has_changed_denials_ = false;
  std::shared_ptr<const ViewerKeySet> excess_viewers_;
};

}  // namespace braidcast
