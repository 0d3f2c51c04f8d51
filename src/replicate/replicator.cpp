#include "replicate/replicator.h"

#include <algorithm>

#include "replicate/origin_preference.h"

namespace braidcast {
namespace {

// Longer than the gap between the parts of any running stream.
constexpr Duration kStarvationTimeout = 1500ms;
// Below this multiple of the stream's rate, a seeder that fetches from peers takes about as much from their viewers as
// it could give them. It gets only spare capacity, provided that the fed seeders are the largest quorum and one spare.
constexpr double kMinUsefulCapRatio = 1.5;
constexpr int kMinSufficientFedCount = 6;
// Two holders and one group. It bounds the connections that false replication requests can cause.
constexpr std::size_t kMaxReplicationPeerCount = 12;
// The publisher replaces failed gateways sooner than this, so their site's other seeders need not fetch remotely.
constexpr Duration kGatewayTimeout = 2s;

}  // namespace

void Replicator::record_part(TimePoint now, SegmentNumber segment) {
  live_planner_.record_progress(now, segment);
  part_time_ = now;
}

void Replicator::handle_new_epoch(TimePoint now) {
  epoch_time_ = now;
  selector_.remove_origin(now);
}

void Replicator::update_plans(TimePoint now, const PublisherView& publishers, DataRate upload_rate,
                              bool has_spare_cpu) {
  const HeartbeatReply* active_publisher_reply = publishers.active_publisher_reply;
  // A peer may answer before the origin does, and its capacity is for the segments that the origin lacks.
  const bool awaits_origin = selector_.is_connecting_to_origin(now) && publishers.is_origin_responsive;
  // Live fetches would take each segment from a sole holder once for every seeder.
  const bool has_origin = publishers.is_origin_responsive && !awaits_origin;
  const bool is_spare_only =
      !publishers.is_origin_responsive && active_publisher_reply != nullptr &&
      active_publisher_reply->fed_count >=
          (active_publisher_reply->is_uplink_limited ? kMinHolderCount : kMinSufficientFedCount) &&
      upload_rate < fetcher_.get_state().subscription.profile.get_rate() * kMinUsefulCapRatio;
  const bool is_replication_peer = !monitor_.find_replication_requests(now).empty();
  const bool fetches_live = has_origin || (!is_spare_only && !is_replication_peer);
  // The origin lacks the segments that its predecessor left unpublished.
  if (is_spare_only || is_replication_peer)
    live_planner_.cancel_fetches(now, has_origin ? position_.epoch : UINT64_MAX);
  BackfillScope scope{live_planner_.update_plan(now, active_publisher_reply, fetches_live),
                      position_.get_newest_published_segment(), position_.count_segments(kJoinDuration)};
  scope.has_spare_cpu = has_spare_cpu;
  if (active_publisher_reply != nullptr) {
    scope.first_pending_segment =
        std::max(active_publisher_reply->first_pending_segment, scope.newest_published_segment + 1);
    scope.fed_count = active_publisher_reply->fed_count;
  }
  if (!fetches_live) scope.end_segment = UINT64_MAX;
  if (is_spare_only) {
    scope.end_segment = scope.first_pending_segment;
    scope.serves_viewers = false;
  }
  if (awaits_origin) scope.end_segment = position_.epoch;
  backfill_planner_.update_plan(now, scope);
}

void Replicator::update_sources(TimePoint now, const PublisherView& publishers, const Endpoint& own_endpoint,
                                SiteId site) {
  // The origin holds nothing from before its epoch.
  const SegmentNumber previous_segment = position_.previous_epoch_last_segment;
  const SegmentNumber missing_segment = backfill_planner_.get_newest_missing_segment();
  const bool lacks_previous_epoch =
      now - epoch_time_ < kRetentionDuration &&
      (!store_.is_settled(previous_segment) || (missing_segment != 0 && missing_segment < position_.epoch));
  const bool is_stream_running = position_.epoch != 0 && !position_.has_stream_ended();
  const bool is_starved = is_stream_running && now - std::max(part_time_, epoch_time_) > kStarvationTimeout;
  // Peers that have evicted the last segments of a stream that stopped are not lagging.
  const SegmentNumber newest_segment = position_.get_newest_published_segment();
  const Path* origin =
      publishers.origin && publishers.is_origin_responsive ? fetcher_.find_path(*publishers.origin) : nullptr;
  std::vector<Endpoint> replication_peers = find_replication_peers(now, origin);
  const bool has_replication_requests = !replication_peers.empty();
  if (publishers.former_publisher) replication_peers.push_back(*publishers.former_publisher);
  site_lag_start_time_ =
      is_starved && !store_.is_settled(newest_segment) ? std::min(site_lag_start_time_, now) : kNever;
  if (now - site_lag_start_time_ > kGatewayTimeout) crossing_end_time_ = now + kRetentionDuration;
  selector_.update_sources(
      now, {.origin = publishers.origin,
            .needs_peers = lacks_previous_epoch || !publishers.is_origin_responsive,
            .newest_published_segment = is_starved && store_.is_settled(newest_segment) ? 0 : newest_segment,
            .is_starved = is_starved,
            .own_endpoint = own_endpoint,
            .replication_peers = std::move(replication_peers),
            .has_replication_requests = has_replication_requests,
            .site = site,
            .may_cross_sites = publishers.is_gateway || now < crossing_end_time_});
}

std::vector<Endpoint> Replicator::find_replication_peers(TimePoint now, const Path* origin) const {
  std::vector<Endpoint> peers;
  const auto add_peer = [&](const Endpoint& endpoint) {
    if (peers.size() < kMaxReplicationPeerCount && endpoint != monitor_.get_own_endpoint() &&
        std::ranges::find(peers, endpoint) == peers.end()) {
      peers.push_back(endpoint);
    }
  };
  const auto needs_no_peer = [&](SegmentNumber segment) {
    return store_.has_stored_segment(segment) || origin->holds_part(segment, 0);
  };
  for (const ReplicationRequest* replication_request : monitor_.find_replication_requests(now)) {
    // A peer that would get no job still spends its cap on the connection's reservation and Statuses.
    const bool is_at_origin =
        origin != nullptr && std::ranges::all_of(replication_request->segments.list_segments(), needs_no_peer);
    const auto is_needed = [&](const MemberRecord* member) {
      return !is_at_origin || member == nullptr || !is_origin_preferred(*origin, member->upload_cap);
    };
    if (is_needed(members_.find_record(replication_request->holder))) add_peer(replication_request->holder);
    for (const MemberRecord& member : replication_request->group) {
      if (is_needed(&member)) add_peer(member.endpoint);
    }
  }
  return peers;
}

}  // namespace braidcast
