#include "replicate/source_selector.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/assert.h"
#include "fetch/path.h"

namespace braidcast {
namespace {

// With this many random peers, a part reaches thousands of seeders in about four hops, and one failure costs nothing.
constexpr std::size_t kPeerCount = 5;
constexpr std::size_t kMinPeerCount = 3;
// Of a gateway that the publisher does not feed. Peers of its own site alone might have only each other as senders.
constexpr int kRemotePeerCount = 3;
// A reservation gives priority over a sender's viewers, and keeps it from admitting too many. That at a peer follows
// what the peer delivers.
constexpr DataRate kOriginRate = DataRate::from_mbps(5);
constexpr DataRate kMinPeerRate = DataRate::from_kbps(100);
constexpr double kReservationFactor = 1.25;
constexpr double kTotalReservationFactor = 1.1;  // Of the stream's rate.
constexpr double kMinReservationFactor = 0.5;    // For a seeder that catches up.
constexpr Duration kMeasurementInterval = 500ms;
constexpr double kRateGain = 0.5;
// Feeding a seeder at the expense of viewers pays only if it can send more than it takes.
constexpr double kMaxReservedOwnCapShare = 0.5;
// Peers stay connected this long after the need has passed, so a lossy path to the origin causes few handshakes.
constexpr Duration kPeerReleaseDelay = 2s;
// Longer than the interval of keepalives, and than a handshake with repetitions.
constexpr Duration kPeerSilenceTimeout = 1500ms;
// A peer that is one hop behind lags by a few round trips, which is less than this.
constexpr Duration kPeerLagTimeout = 1500ms;
constexpr Duration kOriginHandshakeTimeout = 400ms;
constexpr Duration kRotationInterval = 2s;
constexpr Duration kStarvedRotationInterval = 1s;
constexpr Duration kExclusionDuration = 1s;
constexpr double kOverloadLeaveProbability = 0.5;  // Per measurement.
constexpr Duration kOverloadExclusionDuration = 5s;
constexpr Duration kCorruptExclusionDuration = 30s;

// The peer feeds too many seeders already.
bool is_overloaded(const Path& path) {
  return path.get_grant().is_partial() && path.get_grant().get_desired_rate() > kMinPeerRate &&
         path.get_grant().get_committed_rate() < path.get_grant().get_desired_rate() / 2;
}

bool has_reached_segment(const Path& path, SegmentNumber segment) {
  const std::optional<Holdings>& holdings = path.get_status().holdings;
  return holdings && holdings->published.get_newest_segment() >= segment;
}

bool has_corrupted_packets(TimePoint now, const Path& path) {
  return path.get_reputation().is_corrupt() || (path.get_reputation().is_last_resort() &&
                                                now - path.get_reputation().get_corruption_time() < kExclusionDuration);
}

bool is_replication_peer(const SourceDemand& demand, const Endpoint& endpoint) {
  return std::ranges::find(demand.replication_peers, endpoint) != demand.replication_peers.end();
}

}  // namespace

void SourceSelector::update_sources(TimePoint now, const SourceDemand& demand) {
  if (origin_ != demand.origin) {
    remove_origin(now);
    origin_ = demand.origin;
    if (origin_) {
      if (peers_.contains(*origin_)) remove_peer(now, *origin_, {});  // A former publisher has taken over again.
      fetcher_.add_sender(now, *origin_, kOriginRate, true);
      // It may have the only copy, and a corrupt packet costs one repair.
      fetcher_.find_path(*origin_)->get_reputation().mark_last_resort();
    }
  }
  const bool needs_peers = demand.needs_peers || (origin_ && has_corrupted_packets(now, *fetcher_.find_path(*origin_)));
  if (needs_peers || demand.has_replication_requests) peer_release_time_ = now + kPeerReleaseDelay;
  for (const Endpoint& endpoint : demand.replication_peers) {
    if (endpoint == origin_) continue;
    if (!peers_.contains(endpoint)) add_peer(now, endpoint, demand);
    fetcher_.find_path(endpoint)->get_reputation().mark_last_resort();
  }
  // A starved seeder takes any sender but a corrupt one.
  const TimePoint expiry_time = now + (demand.is_starved ? kOverloadExclusionDuration - kExclusionDuration : 0s);
  std::erase_if(exclusion_end_times_, [&](const auto& entry) { return entry.second <= expiry_time; });

  std::vector<std::pair<Endpoint, Duration>> removals;
  for (const auto& path : fetcher_.get_paths()) {
    if (path->get_endpoint() == origin_ || is_replication_peer(demand, path->get_endpoint())) continue;
    if (const auto exclusion = assess_peer(now, *path, demand)) removals.emplace_back(path->get_endpoint(), *exclusion);
  }
  for (const auto& [endpoint, exclusion] : removals) remove_peer(now, endpoint, exclusion);
  update_reservations(now, demand);
  BRAIDCAST_ASSERT(fetcher_.get_paths().size() == peers_.size() + (origin_ ? 1 : 0));
  if (!needs_peers) return;

  rotate_peer(now, demand);
  // A new gateway already has enough peers, but none that could supply its site.
  if (demand.may_cross_sites && !origin_ &&
      std::ranges::none_of(peers_, [](const auto& entry) { return entry.second.is_remote; })) {
    if (const MemberRecord* member = draw_member(demand, true)) add_peer(now, member->endpoint, demand);
  }
  while (peers_.size() < kPeerCount) {
    const MemberRecord* member = draw_candidate(demand);
    if (member == nullptr) break;
    add_peer(now, member->endpoint, demand);
  }
}

void SourceSelector::add_peer(TimePoint now, const Endpoint& endpoint, const SourceDemand& demand) {
  const MemberRecord* record = members_.find_record(endpoint);
  peers_[endpoint] = {now, now, record != nullptr && record->site != demand.site};
  fetcher_.add_sender(now, endpoint, kMinPeerRate);
}

void SourceSelector::count_packet(const Endpoint& source) {
  if (const auto peer = peers_.find(source); peer != peers_.end()) ++peer->second.packet_count;
}

void SourceSelector::remove_origin(TimePoint now) {
  if (origin_) fetcher_.remove_sender(now, *origin_);
  origin_.reset();
}

void SourceSelector::poll_origin(TimePoint now) {
  if (!origin_) return;
  // It sends the parts of its standing jobs into the outage, and a Status lists only the last few as sent.
  Path& path = *fetcher_.find_path(*origin_);
  if (path.get_silence(now) > kFastHeartbeatInterval) path.get_liveness().mark_suspected();
  fetcher_.poll_sender(now, *origin_);
}

bool SourceSelector::is_connecting_to_origin(TimePoint now) const {
  const Path* path = origin_ ? fetcher_.find_path(*origin_) : nullptr;
  return path != nullptr && !path->is_open() && now - path->get_creation_time() < kOriginHandshakeTimeout;
}

std::optional<Duration> SourceSelector::assess_peer(TimePoint now, const Path& path, const SourceDemand& demand) {
  const bool has_spare_member = members_.get_members()->size() > kPeerCount + 1;
  if (has_corrupted_packets(now, path)) {
    output_.emit_event(LogEvent{LogEvent::Level::kWarning,
                                fmt::format("the seeder at {} sent corrupt packets; fetching from other seeders",
                                            format_endpoint(path.get_endpoint()))});
    return has_spare_member ? kCorruptExclusionDuration : kExclusionDuration;
  }
  Peer& peer = peers_.at(path.get_endpoint());
  if (now >= peer_release_time_ || (peer.is_remote && !demand.may_cross_sites)) return Duration{};
  if (demand.newest_published_segment == 0 || has_reached_segment(path, demand.newest_published_segment)) {
    peer.current_time = now;
  }
  const Duration silence = path.is_open() ? path.get_silence(now) : now - peer.start_time;
  const bool is_failing =
      silence > kPeerSilenceTimeout || now - peer.current_time > kPeerLagTimeout || path.get_status().load.is_draining;
  // A pool without a spare member keeps its connections, which recover by themselves.
  if (!is_failing || (!has_spare_member && members_.find_member(path.get_endpoint()) != nullptr)) return std::nullopt;
  return kExclusionDuration;
}

void SourceSelector::update_reservations(TimePoint now, const SourceDemand& demand) {
  if (now - measurement_time_ < kMeasurementInterval) return;
  const Duration duration = now - std::exchange(measurement_time_, now);
  std::optional<Endpoint> overloaded_peer;
  DataRate total_rate;
  for (auto& [endpoint, peer] : peers_) {
    if (is_overloaded(*fetcher_.find_path(endpoint)) && !is_replication_peer(demand, endpoint))
      overloaded_peer = endpoint;
    const DataRate rate = kMaxIpPacketSize * std::exchange(peer.packet_count, 0) / duration;
    peer.receive_rate = std::max(rate, peer.receive_rate + (rate - peer.receive_rate) * kRateGain);
    total_rate += peer.receive_rate;
  }
  // Peers take turns, so their recent peaks add up to more than the stream.
  const DataRate stream_rate = fetcher_.get_state().subscription.profile.get_rate();
  const double factor = total_rate > stream_rate
                            ? std::max(kMinReservationFactor, kTotalReservationFactor * (stream_rate / total_rate))
                            : kReservationFactor;
  for (const auto& [endpoint, peer] : peers_) {
    // Catching up is not urgent enough for more than the live stream's rate.
    const DataRate reserved_rate =
        std::min({peer.receive_rate * factor, kOriginRate, own_cap_ * kMaxReservedOwnCapShare});
    // A fed seeder only catches up from its peers. Its reservations would outlast that, and keep viewers out.
    fetcher_.add_sender(now, endpoint, origin_ ? kMinPeerRate : std::max(reserved_rate, kMinPeerRate));
  }
  // Its clients leave at random times, so those that remain get the reservation, and forward the stream.
  if (overloaded_peer && peers_.size() > kMinPeerCount && random_.draw_bernoulli(kOverloadLeaveProbability)) {
    remove_peer(now, *overloaded_peer, kOverloadExclusionDuration);
  }
}

void SourceSelector::rotate_peer(TimePoint now, const SourceDemand& demand) {
  if (peers_.size() < kPeerCount) rotation_time_ = now;
  if (now - rotation_time_ < (demand.is_starved ? kStarvedRotationInterval : kRotationInterval)) return;
  rotation_time_ = now;
  if (peers_.size() == kPeerCount && draw_candidate(demand) == nullptr) return;
  // Among unused peers, the oldest goes.
  const auto worst = std::ranges::min_element(peers_, {}, [&](const auto& entry) {
    return std::tuple(is_replication_peer(demand, entry.first),
                      demand.is_starved ? DataRate{} : entry.second.receive_rate, entry.second.start_time);
  });
  if (!is_replication_peer(demand, worst->first)) remove_peer(now, Endpoint{worst->first}, kExclusionDuration);
}

void SourceSelector::remove_peer(TimePoint now, const Endpoint& endpoint, Duration exclusion_duration) {
  fetcher_.remove_sender(now, endpoint);
  peers_.erase(endpoint);
  exclusion_end_times_[endpoint] = now + exclusion_duration;
}

const MemberRecord* SourceSelector::draw_candidate(const SourceDemand& demand) {
  if (!demand.may_cross_sites) return draw_member(demand, false);
  const bool prefers_remote =
      std::ranges::count_if(peers_, [](const auto& entry) { return entry.second.is_remote; }) < kRemotePeerCount;
  const MemberRecord* member = draw_member(demand, prefers_remote);
  return member != nullptr ? member : draw_member(demand, !prefers_remote);
}

const MemberRecord* SourceSelector::draw_member(const SourceDemand& demand, bool is_remote) {
  const MemberRecord* candidate = nullptr;
  DataRate total_cap;
  for (const MemberRecord& member : *members_.get_members()) {
    if ((member.site != demand.site) != is_remote || member.endpoint == demand.own_endpoint ||
        member.endpoint == origin_ || peers_.contains(member.endpoint) ||
        exclusion_end_times_.contains(member.endpoint)) {
      continue;
    }
    total_cap += member.upload_cap;
    if (random_.draw_bernoulli(member.upload_cap / total_cap)) candidate = &member;
  }
  return candidate;
}

}  // namespace braidcast
