#pragma once

#include <map>

#include "common/random.h"
#include "fetch/fetcher.h"
#include "replicate/member_table.h"

namespace braidcast {

// What a seeder needs from its senders at one moment.
struct SourceDemand {
  std::optional<Endpoint> origin;
  bool needs_peers = false;
  SegmentNumber newest_published_segment = 0;  // 0 if no sender is expected to hold it.
  bool is_starved = false;                     // No part has arrived for some time.
  Endpoint own_endpoint;
  std::vector<Endpoint>
      replication_peers;  // The holders of under-replicated segments, and the seeders that fetch those too.
  bool has_replication_requests = false;  // Otherwise `replication_peers` is at most an inactive publisher.
  SiteId site = kDefaultSite;
  bool may_cross_sites = true;  // Otherwise all peers but the replication peers are of `site`.
};

// Chooses the senders of a seeder's fetcher: the origin while it feeds this seeder, and otherwise a few random members.
// It replaces peers that fail, corrupt or lag, and keeps exchanging the least used one. The peers that announce parts
// first therefore stay, and a group of seeders that have only each other as senders dissolves.
class SourceSelector {
 public:
  // The references must outlive the selector.
  SourceSelector(const MemberTable& members, Fetcher& fetcher, NodeOutput& output, DataRate own_cap,
                 std::uint64_t random_seed)
      : members_(members), fetcher_(fetcher), output_(output), own_cap_(own_cap), random_(random_seed) {}

  void count_packet(const Endpoint& source);
  void update_sources(TimePoint now, const SourceDemand& demand);
  // Closes the connection to the origin, as when another process has replaced it.
  void remove_origin(TimePoint now);
  // Withdraws the jobs of a silent origin and contacts it now, so that its connection is ready when an outage ends.
  void poll_origin(TimePoint now);
  // Whether the origin was added a moment ago, and has not announced its holdings yet.
  [[nodiscard]] bool is_connecting_to_origin(TimePoint now) const;
  [[nodiscard]] int get_peer_count() const { return static_cast<int>(peers_.size()); }

 private:
  struct Peer {
    TimePoint start_time{};
    TimePoint current_time{};  // When it last announced the newest published segment.
    bool is_remote = false;    // Of another site.
    int packet_count = 0;      // Since the last measurement.
    DataRate receive_rate;     // Smoothed.
  };

  // Returns for how long `path` should be avoided, or std::nullopt if it is usable.
  std::optional<Duration> assess_peer(TimePoint now, const Path& path, const SourceDemand& demand);
  void add_peer(TimePoint now, const Endpoint& endpoint, const SourceDemand& demand);
  void update_reservations(TimePoint now, const SourceDemand& demand);
  void rotate_peer(TimePoint now, const SourceDemand& demand);
  void remove_peer(TimePoint now, const Endpoint& endpoint, Duration exclusion_duration);
  // Draws by upload cap. Returns null if no member is eligible.
  const MemberRecord* draw_candidate(const SourceDemand& demand);
  const MemberRecord* draw_member(const SourceDemand& demand, bool is_remote);

  const MemberTable& members_;
  Fetcher& fetcher_;
  NodeOutput& output_;
  DataRate own_cap_;
  Random random_;
  std::optional<Endpoint> origin_;
  std::map<Endpoint, Peer> peers_;
  std::map<Endpoint, TimePoint> exclusion_end_times_;
  TimePoint peer_release_time_ = kDistantPast;
  TimePoint measurement_time_ = kDistantPast;
  TimePoint rotation_time_ = kDistantPast;
};

}  // namespace braidcast
