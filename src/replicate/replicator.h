#pragma once

#include "replicate/backfill_planner.h"
#include "replicate/live_planner.h"
#include "replicate/source_selector.h"
#include "seeder/publisher_client.h"

namespace braidcast {

// Decides which senders a seeder needs, and divides the missing segments between its live and backfill planners.
class Replicator {
 public:
  // The references must outlive the coordinator.
  Replicator(const StreamPosition& position, const ReplicaStore& store, const MemberTable& members,
             const PublisherClient& publisher_client, const HolderMonitor& monitor, SourceSelector& selector,
             ReplicaFetcher& fetcher)
      : position_(position),
        store_(store),
        members_(members),
        publisher_client_(publisher_client),
        monitor_(monitor),
        selector_(selector),
        fetcher_(fetcher),
        live_planner_(position, store, fetcher),
        backfill_planner_(store, members, monitor, fetcher) {}

  void record_part(TimePoint now, SegmentNumber segment);
  void handle_new_epoch(TimePoint now);
  void update_sources(TimePoint now, const Endpoint& own_endpoint);
  // `upload_rate` is what this seeder can send.
  void update_plans(TimePoint now, DataRate upload_rate);
  // When update_plans must be called again.
  [[nodiscard]] TimePoint get_next_timeout() const { return backfill_planner_.get_next_timeout(); }

  // The newest published segment that it lacks and a sender announces, or 0.
  [[nodiscard]] SegmentNumber get_newest_missing_segment() const {
    return backfill_planner_.get_newest_missing_segment();
  }

 private:
  [[nodiscard]] std::vector<Endpoint> find_invited_peers(TimePoint now) const;
  // The responsive origin, if it holds all of `segments` that this seeder lacks; otherwise null.
  [[nodiscard]] const Path* find_origin_with_segments(TimePoint now, const SegmentSet& segments) const;

  const StreamPosition& position_;
  const ReplicaStore& store_;
  const MemberTable& members_;
  const PublisherClient& publisher_client_;
  const HolderMonitor& monitor_;
  SourceSelector& selector_;
  ReplicaFetcher& fetcher_;
  LivePlanner live_planner_;
  BackfillPlanner backfill_planner_;
  TimePoint epoch_time_{};              // When it learned of the highest epoch.
  TimePoint part_time_ = kDistantPast;  // When the last part arrived.
};

}  // namespace braidcast
