#pragma once

#include "replicate/backfill_planner.h"
#include "replicate/live_planner.h"
#include "replicate/source_selector.h"

namespace braidcast {

// What a seeder's heartbeats have shown of the publishers.
struct PublisherView {
  std::optional<Endpoint> origin;  // The active publisher, while it feeds this seeder or did so before an outage.
  bool is_origin_responsive = false;
  const HeartbeatReply* active_publisher_reply = nullptr;  // The active publisher's latest reply, if it is responsive.
  std::optional<Endpoint> former_publisher;                // A publisher that is not active and has the window.
  bool is_gateway = true;                                  // It may fetch from other sites.
};

// Decides which senders a seeder needs, and divides the missing segments between its live and backfill planners.
class Replicator {
 public:
  // The references must outlive the replicator.
  Replicator(const StreamPosition& position, const ReplicaStore& store, const MemberTable& members,
             const HolderMonitor& monitor, SourceSelector& selector, ReplicaFetcher& fetcher)
      : position_(position),
        store_(store),
        members_(members),
        monitor_(monitor),
        selector_(selector),
        fetcher_(fetcher) {}

  void record_part(TimePoint now, SegmentNumber segment);
  void handle_new_epoch(TimePoint now);
  void update_sources(TimePoint now, const PublisherView& publishers, const Endpoint& own_endpoint, SiteId site);
  // `upload_rate` is what this seeder can send.
  void update_plans(TimePoint now, const PublisherView& publishers, DataRate upload_rate, bool has_spare_cpu);
  // When update_plans must be called again.
  [[nodiscard]] TimePoint get_next_timeout() const { return backfill_planner_.get_next_timeout(); }

  // The newest published segment that it lacks and a sender announces, or 0.
  [[nodiscard]] SegmentNumber get_newest_missing_segment() const {
    return backfill_planner_.get_newest_missing_segment();
  }

 private:
  // `origin` is the path to the responsive origin, or null.
  [[nodiscard]] std::vector<Endpoint> find_replication_peers(TimePoint now, const Path* origin) const;

  const StreamPosition& position_;
  const ReplicaStore& store_;
  const MemberTable& members_;
  const HolderMonitor& monitor_;
  SourceSelector& selector_;
  ReplicaFetcher& fetcher_;
  LivePlanner live_planner_{position_, store_, fetcher_};
  BackfillPlanner backfill_planner_{store_, members_, monitor_, fetcher_};
  TimePoint epoch_time_{};                      // When it learned of the highest epoch.
  TimePoint part_time_ = kDistantPast;          // When the last part arrived.
  TimePoint site_lag_start_time_ = kNever;      // Since when it is starved of a published segment.
  TimePoint crossing_end_time_ = kDistantPast;  // Until then it fetches from other sites without being a gateway.
};

}  // namespace braidcast
