#include "seeder/publisher_client.h"

#include <fmt/core.h>

#include <algorithm>

namespace braidcast {
namespace {

// The active publisher counts as gone when a heartbeat is unanswered for this many retry timeouts, of which the last
// three also try relays. On a distant path, the first repetition has kActivityTimeout instead.
constexpr int kActivityRetryCount = 6;
constexpr Duration kActivityTimeout = 500ms;
// A new directory takes 16 heartbeats and 128 signature checks for each seeder of a large pool. The successor's backlog
// has reached the viewers after this time.
constexpr Duration kDirectoryDelay = 3s;
// Longer than a successor takes to its first commit.
constexpr Duration kStoppedEpochTimeout = 2500ms;
// A silence of this length may have delayed the confirmation of a commit, so heartbeats date it for as long afterwards.
constexpr Duration kMinOutageDuration = 1s;
constexpr Duration kSilenceWarningDelay = 2s;
constexpr Duration kWarningInterval = 30s;
// The peers that are tried at once, until one relays a reply.
constexpr std::size_t kRelayCandidateCount = 4;
// A pool that is this small needs each seeder for its quorum, so all peers are tried if that fits this share of the
// cap.
constexpr std::size_t kMaxRelayCandidateCount = 16;
constexpr double kRelaySearchShare = 0.02;
// Relaying may take about this share of the upload cap, averaged over kRelayBudgetDuration.
constexpr double kRelayShare = 0.1;
constexpr Duration kRelayBudgetDuration = 1s;
// A publisher that has never answered is unreachable after this long, and not just distant or busy.
constexpr Duration kFirstRelayDelay = 1s;
constexpr Duration kRelayReportDuration = 2s;  // Outlasts a takeover.

}  // namespace

PublisherClient::PublisherClient(const PublisherClientConfig& config, const StreamPosition& position,
                                 MemberTable& members, NodeOutput& output)
    : control_key_(config.control_key),
      position_(position),
      members_(members),
      output_(output),
      random_(derive_random_seed(config.entropy, "relay choice")),
      websocket_url_(config.websocket_url),
      state_{.advertised_endpoint = config.advertised_endpoint,
             .upload_cap = config.upload_cap,
             .process_token = derive_random_seed(config.entropy, "process token"),
             .site = config.site,
             .pool_tag = config.pool_tag},
      member_endpoint_(config.advertised_endpoint) {
  const auto add_route = [&](std::optional<Endpoint> publisher) {
    const std::uint64_t session_id = derive_random_seed(config.entropy, fmt::format("session {}", routes_.size()));
    routes_.push_back({HeartbeatSession(session_id, !publisher), publisher});
  };
  std::ranges::for_each(config.publishers, add_route);
  add_route(std::nullopt);
}

void PublisherClient::set_publishers(TimePoint now, const std::vector<Endpoint>& publishers, bool keeps_responsive) {
  std::erase_if(routes_, [&](const Route& route) {
    return route.publisher && std::ranges::count(publishers, *route.publisher) == 0 &&
           !(keeps_responsive && route.session.is_responsive(now));
  });
  for (const Endpoint& publisher : publishers) {
    if (std::ranges::count(routes_, publisher, &Route::publisher) > 0) continue;
    // With a warning time, the registration is logged.
    routes_.insert(
        routes_.end() - 1,
        {.session = HeartbeatSession(random_.draw_bits()), .publisher = publisher, .next_warning_time = now});
  }
  update_next_timeout(now);
}

void PublisherClient::set_contacts(TimePoint now, std::span<const Contact> contacts) {
  contacts_.assign(contacts.begin(), contacts.end());
  update_next_timeout(now);
}

bool PublisherClient::receive_reply(TimePoint now, const Endpoint& source, const HeartbeatReply& reply) {
  const auto route =
      std::ranges::find(routes_, reply.session_id, [](const Route& each) { return each.session.get_session_id(); });
  if (route == routes_.end()) return false;
  const bool was_responsive = route->session.is_responsive(now);
  const StandbyId former_standby_id = route->session.get_reply().standby_id;
  if (!route->session.accept_reply(now, reply, is_voter_elsewhere(now, *route))) return false;
  route->reply_source = source;
  route->refusal_cause = {};
  route->process_id = reply.process_id;
  if (is_redundant(now, *route)) {
    route->session.suspend_session();
    update_next_timeout(now);
    return false;
  }
  if (reply.is_registered) {
    const bool was_reported_silent = std::exchange(route->next_warning_time, kDistantPast) != kDistantPast;
    const std::optional<Endpoint> former_endpoint = std::exchange(route->member_endpoint, reply.member_endpoint);
    const bool has_moved = former_endpoint && former_endpoint != reply.member_endpoint;
    if (route->publisher && (was_reported_silent || has_moved || registration_time_ == kDistantPast)) {
      output_.emit_event(LogEvent{LogEvent::Level::kInfo, fmt::format("registered with the publisher at {} as {}",
                                                                      format_endpoint(*route->publisher),
                                                                      format_endpoint(reply.member_endpoint))});
    }
    // Two publishers may see it at different addresses, and peers would count it twice if it answered for both.
    if (registration_time_ == kDistantPast || &*route == find_directory_source(now))
      member_endpoint_ = reply.member_endpoint;
    registration_time_ = std::max(registration_time_, reply.send_time);
    if (reply.directory_update) members_.apply_update(now, *reply.directory_update);
    members_.expire_provisional_members(now);
    if (route->publisher && reply.missed_timeline) final_commit_request_ = {*route->publisher, *reply.missed_timeline};
  }
  if (is_active_publisher(*route)) {
    stopped_epoch_ = 0;
    if (reply.is_registered) is_gateway_ = reply.is_gateway;
    // A relay could alter the reading.
    if (route->publisher) {
      clock_.add_reading(now, reply.send_time, reply.clock);
      forwarding_time_ = kNever;
      if (!was_responsive) contact_time_ = now;
    }
    if (reply.activity != PublisherActivity::kNone) {
      activity_expiry_time_ = kNever;
      update_activity(now, reply.activity);
    }
    if (reply.standby_id != former_standby_id) report_to_standbys(now);
  }
  update_next_timeout(now);
  return route->publisher == source && !reply.is_registered && reply.clock.epoch != 0 &&
         reply.activity == PublisherActivity::kNone;
}

void PublisherClient::receive_refusal(TimePoint now, const HeartbeatRefusal& refusal) {
  for (Route& route : routes_) {
    if (!route.publisher || route.session.get_session_id() != refusal.session_id) continue;
    record_refusal(now, route, "wrong key; the seeder key must come from the same keygen run as the publisher key");
  }
}

void PublisherClient::receive_version_refusal(TimePoint now, const Endpoint& source, std::uint8_t version) {
  for (Route& route : routes_) {
    if (route.publisher != source) continue;
    record_refusal(now, route, describe_version_mismatch(version) + "; all roles must run releases with the same one");
  }
}

std::optional<Endpoint> PublisherClient::take_silent_publisher() {
  for (Route& route : routes_) {
    if (std::exchange(route.needs_hello, false)) return route.publisher;
  }
  return std::nullopt;
}

void PublisherClient::record_refusal(TimePoint now, Route& route, std::string_view cause) {
  if (!std::exchange(route.refusal_cause, cause).empty()) return;
  route.next_warning_time = now + kWarningInterval;
  std::string message =
      fmt::format("the publisher at {} refused this seeder: {}", format_endpoint(route.publisher.value()), cause);
  // A seeder that once registered has the right key, and outlasts a publisher that restarts with a wrong one.
  const auto may_register = [](const Route& each) { return each.publisher && each.refusal_cause.empty(); };
  if (registration_time_ == kDistantPast && std::ranges::none_of(routes_, may_register)) {
    output_.emit_event(FinishedEvent{std::move(message)});
  } else {
    output_.emit_event(LogEvent{LogEvent::Level::kWarning, std::move(message)});
  }
}

std::optional<DataSize> PublisherClient::count_datagram(const Datagram& datagram) {
  const auto route = std::ranges::find(routes_, datagram.source, &Route::publisher);
  if (route == routes_.end()) return std::nullopt;
  return route->received_size += DataSize{std::ssize(datagram.payload)} + datagram.source.get_header_size();
}

void PublisherClient::report_uplink_measurement(TimePoint now, const Endpoint& publisher) {
  if (get_origin(now) != publisher || now - measurement_report_time_ < kFastHeartbeatInterval) return;
  measurement_report_time_ = now;
  MessageBuffer buffer;
  const ByteView notice = encode_message(UplinkProbe{UplinkProbe::Kind::kNotice}, control_key_, buffer);
  for (const Route& route : routes_) {
    if (route.publisher && route.publisher != publisher) output_.send_message(*route.publisher, notice);
  }
}

void PublisherClient::receive_relay(TimePoint now, const Endpoint& source, const Relay& relay) {
  if (relay.seeder == Endpoint{} ? !is_same_pool(relay.recipient_tag, state_.pool_tag) : !is_publisher(source)) return;
  if (relay.seeder_record && relay.seeder_record->endpoint != member_endpoint_) {
    members_.add_provisional_member(now, *relay.seeder_record);
  }
  const Route* active_publisher = find_relay_target(now);
  if (active_publisher == nullptr || !active_publisher->publisher || relay.message.empty() || relay_budget_time_ > now)
    return;
  const bool is_reply = source == active_publisher->reply_source;
  if (!is_reply && is_forwarding_suspended(now, active_publisher->session)) return;
  forwarding_time_ = is_reply ? kNever : std::min(forwarding_time_, now);
  const DataSize size = DataSize{std::ssize(relay.message)} + source.get_header_size();
  relay_budget_time_ =
      std::max(relay_budget_time_, now - kRelayBudgetDuration) + size / (state_.upload_cap * kRelayShare);
  if (is_reply) {
    relayed_reply_time_ = now;
    output_.send_message(relay.seeder, relay.message);
  } else {
    MessageBuffer buffer;
    output_.send_message(*active_publisher->publisher,
                         encode_message(Relay{source, std::nullopt, relay.message}, control_key_, buffer));
  }
}

bool PublisherClient::process_timeouts(TimePoint now) {
  bool has_probed_active_publisher = false;
  if (now >= activity_expiry_time_) {
    activity_expiry_time_ = kNever;
    failover_time_ = now;
    update_activity(now, PublisherActivity::kNone);
  }
  for (Route& route : routes_) {
    if (is_redundant(now, route)) route.session.suspend_session();
    if (now < route.session.get_next_send_time() || !is_in_use(now, route)) continue;
    has_probed_active_publisher |= route.publisher && is_active_publisher(route) && !route.session.is_responsive(now);
    send_heartbeat(now, route);
    report_silence(now, route);
  }
  update_next_timeout(now);
  return has_probed_active_publisher;
}

void PublisherClient::acknowledge_segment(TimePoint now, SegmentNumber segment) {
  if (segment < position_.epoch) return;
  deferred_acknowledgements_.push_back(segment);
  if (segment <= position_.get_newest_commit_segment()) return;
  for (Route& route : routes_) {
    // In a large pool, the quorum forms among the fed seeders, and the others report at their next heartbeat.
    if (!is_active_publisher(route) || !is_in_use(now, route) || route.session.is_slow()) continue;
    // Two copies, because a lost acknowledgement can delay the commit for every viewer.
    send_heartbeat(now, route);
    send_heartbeat(now, route);
  }
  update_next_timeout(now);
}

void PublisherClient::handle_new_epoch(TimePoint now) {
  state_.acknowledgements = {};
  deferred_acknowledgements_.clear();
  contact_time_ = failover_time_ = now;
  // The new active publisher counts as active until it has had time to answer, so that its predecessor does not take
  // over again.
  state_.activity = std::max(state_.activity, PublisherActivity::kIdle);
  activity_expiry_time_ = now + (is_pool_large() ? kSlowHeartbeatInterval : kFastHeartbeatInterval) + kActivityTimeout;
  report_state(now);
}

void PublisherClient::request_epoch_record(TimePoint now) {
  if (now - epoch_request_time_ < kSlowHeartbeatInterval) return;
  epoch_request_time_ = now;
  report_to_standbys(now);
  update_next_timeout(now);
}

void PublisherClient::forward_corruption_report(TimePoint now, const ForwardedReport& report) {
  if (corruption_reports_.add_report(now, report)) report_state(now);
}

void PublisherClient::report_state(TimePoint now) {
  for (Route& route : routes_) {
    if (is_in_use(now, route)) send_heartbeat(now, route);
  }
  update_next_timeout(now);
}

void PublisherClient::report_draining(TimePoint now) {
  state_.is_draining = true;
  report_state(now);
}

void PublisherClient::report_leaving(TimePoint now) {
  state_.is_leaving = true;
  report_state(now);
}

std::optional<Endpoint> PublisherClient::get_origin(TimePoint now) const {
  // The active publisher may have several addresses.
  if (const Route* active_publisher = find_responsive_active_publisher(now);
      active_publisher != nullptr && active_publisher->publisher) {
    return active_publisher->session.get_reply().is_fed ? active_publisher->publisher : std::nullopt;
  }
  for (const Route& route : routes_) {
    if (is_active_publisher(route) && route.session.get_reply().is_fed &&
        route.session.get_silence(now) < kRetentionDuration) {
      return route.publisher;
    }
  }
  return std::nullopt;
}

std::optional<Endpoint> PublisherClient::find_former_publisher(TimePoint now) const {
  for (const Route& route : routes_) {
    const HeartbeatReply& reply = route.session.get_reply();
    if (route.publisher && reply.clock.epoch == 0 && reply.next_segment != 0 && reply.is_fed &&
        route.session.is_responsive(now)) {
      return route.publisher;
    }
  }
  return std::nullopt;
}

std::vector<Endpoint> PublisherClient::list_responsive_publishers(TimePoint now) const {
  std::vector<Endpoint> publishers;
  for (const Route& route : routes_) {
    if (route.publisher && route.session.is_responsive(now)) publishers.push_back(*route.publisher);
  }
  return publishers;
}

bool PublisherClient::is_publisher_silent(TimePoint now, const Endpoint& publisher) const {
  const auto route = std::ranges::find(routes_, publisher, &Route::publisher);
  return route != routes_.end() && route->session.get_silence(now) > kFastHeartbeatInterval;
}

bool PublisherClient::has_session(std::uint64_t session_id) const {
  return std::ranges::any_of(routes_, [&](const Route& route) { return route.session.get_session_id() == session_id; });
}

bool PublisherClient::is_publisher(const Endpoint& endpoint) const {
  return std::ranges::any_of(routes_, [&](const Route& route) {
    return route.publisher && (route.publisher == endpoint || route.reply_source == endpoint);
  });
}

bool PublisherClient::is_origin_responsive(TimePoint now) const {
  const Route* active_publisher = find_responsive_active_publisher(now);
  return active_publisher != nullptr && active_publisher->publisher && active_publisher->session.get_reply().is_fed;
}

const HeartbeatReply* PublisherClient::get_active_publisher_reply(TimePoint now) const {
  const Route* active_publisher = find_responsive_active_publisher(now);
  return active_publisher == nullptr ? nullptr : &active_publisher->session.get_reply();
}

void PublisherClient::send_heartbeat(TimePoint now, Route& route) {
  start_activity_timeout(now, route);
  update_acknowledgements(now);
  Heartbeat heartbeat = state_;
  heartbeat.member_extensions = encode_member_extensions(websocket_url_);
  route.session.stamp_heartbeat(now, heartbeat);
  if (!route.publisher) heartbeat.process_token = compute_process_id(state_.process_token);
  heartbeat.corruption_reports = corruption_reports_.list_reports(now);
  heartbeat.epoch = position_.epoch;
  heartbeat.newest_commit_segment = position_.get_newest_commit_segment();
  if (&route == find_directory_source(now)) heartbeat.directory_version = members_.get_version();
  if (const HeartbeatReply* reply = find_standby_reply(now, route)) {
    heartbeat.standby_id = reply->standby_id;
    heartbeat.standby_end_timestamp = reply->standby_end_timestamp;
  }
  date_newest_commit(now);
  const SegmentNumber number = std::max(position_.epoch, heartbeat.newest_commit_segment);
  if (std::exchange(progress_number_, number) != number) progress_time_ = now;
  if (route.session.get_silence(now) > kMinOutageDuration) route.outage_time = now;
  if (!is_active_publisher(route)) {
    if (dated_segment_ != 0 && dated_segment_ == heartbeat.newest_commit_segment)
      heartbeat.newest_commit_age = now - dated_ingest_time_;
    // A successor must know whether viewers have heard of a failed publisher's open segment. Its voters suffice.
    const HeartbeatReply& reply = route.session.get_reply();
    const bool is_voter = reply.is_registered && reply.heartbeat_interval <= kFastHeartbeatInterval;
    position_.add_evidence(heartbeat, is_voter && heartbeat.activity < PublisherActivity::kIdle);
    heartbeat.is_epoch_stopped =
        position_.epoch != 0 && (stopped_epoch_ == position_.epoch || now - progress_time_ > kStoppedEpochTimeout);
    heartbeat.is_pool_large = members_.get_members()->size() >= kDirectoryBucketCount;
    heartbeat.is_relay = now - relayed_reply_time_ < kRelayReportDuration;
    if (is_origin_responsive(now)) heartbeat.origin = get_origin(now);
  } else if (number == heartbeat.newest_commit_segment && now < route.outage_time + kMinOutageDuration) {
    heartbeat.newest_commit_age = now - progress_time_;
  }
  MessageBuffer buffer;
  const ByteView message = encode_message(heartbeat, control_key_, buffer);
  if (route.publisher) {
    output_.send_message(*route.publisher, message);
  } else {
    send_through_peers(message, route.session.get_reply().sequence == 0 || route.session.get_silence(now) > 0s);
  }
}

// Segments are published in order, so the newest of a long backlog must not displace the oldest from the mask.
void PublisherClient::update_acknowledgements(TimePoint now) {
  const HeartbeatReply* reply = get_active_publisher_reply(now);
  std::erase_if(deferred_acknowledgements_, [&](SegmentNumber segment) {
    if (reply != nullptr &&
        segment >= std::max(reply->first_pending_segment, position_.epoch) + Acknowledgements::kSegmentCount)
      return false;
    state_.acknowledgements.add_segment(segment);
    return true;
  });
}

// It counts from a heartbeat and not from the last reply, so that a stall of the pool is no silence of the active
// publisher.
void PublisherClient::start_activity_timeout(TimePoint now, const Route& route) {
  if (state_.activity == PublisherActivity::kNone || activity_expiry_time_ != kNever) return;
  if (const Route* active_publisher = find_responsive_active_publisher(now);
      active_publisher != nullptr && active_publisher != &route)
    return;
  const Duration retry_timeout = route.session.get_retry_timeout();
  activity_expiry_time_ = now + std::min(kActivityRetryCount * retry_timeout, retry_timeout + kActivityTimeout);
}

// The clock is that of the highest epoch only, which may never commit a segment.
void PublisherClient::date_newest_commit(TimePoint now) {
  const std::optional<Commit>& commit = position_.newest_commit;
  if (!commit || commit->descriptor.segment == dated_segment_) return;
  if (const std::optional<Duration> offset = clock_.get_offset(now, commit->descriptor.epoch)) {
    dated_segment_ = commit->descriptor.segment;
    dated_ingest_time_ = TimePoint{commit->descriptor.ingest_time.time_since_epoch() - *offset};
  }
}

const HeartbeatReply* PublisherClient::find_standby_reply(TimePoint now, const Route& route) const {
  for (const Route& other : routes_) {
    const StandbyId id = other.session.get_reply().standby_id;
    const bool is_recipient = id == kStartingPrimaryId ? &other != &route && !is_active_publisher(route)
                                                       : is_active_publisher(other) != is_active_publisher(route);
    if (id != 0 && is_recipient && other.session.is_responsive(now)) return &other.session.get_reply();
  }
  return nullptr;
}

void PublisherClient::send_through_peers(ByteView message, bool needs_new_peer) {
  // The last relay may be the only one, and a missing reply only a loss.
  const Endpoint& last_relay = routes_.back().reply_source;
  if (last_relay != Endpoint{}) send_relay(last_relay, message);
  if (!needs_new_peer) return;
  const std::vector<MemberRecord>& members = *members_.get_members();
  // One at a time, because the catalog keeps a stream for minutes after its publishers have exited.
  if (!contacts_.empty() && (members.empty() || position_.epoch == 0))
    return send_relay(contacts_[random_.draw_index(contacts_.size())].endpoint, message);
  const DataRate search_rate = DataSize{std::ssize(message)} * std::ssize(members) / kFastHeartbeatInterval;
  const bool tries_all =
      members.size() <= kMaxRelayCandidateCount && search_rate < state_.upload_cap * kRelaySearchShare;
  const std::size_t candidate_count = tries_all ? members.size() : std::min(kRelayCandidateCount, members.size());
  const std::size_t first_index = random_.draw_index(members.size());
  for (std::size_t offset = 0; offset < candidate_count; ++offset) {
    const Endpoint& peer = members[(first_index + offset) % members.size()].endpoint;
    if (peer != last_relay) send_relay(peer, message);
  }
}

void PublisherClient::send_relay(const Endpoint& peer, ByteView message) {
  const MemberRecord* peer_record = members_.find_record(peer);
  const auto contact = std::ranges::find(contacts_, peer, &Contact::endpoint);
  if (peer == member_endpoint_ || (peer_record == nullptr && contact == contacts_.end())) return;
  const MemberRecord* own_record = members_.find_member(member_endpoint_);
  const Relay relay{.seeder_record = own_record == nullptr ? std::nullopt : std::optional{*own_record},
                    .message = {message.begin(), message.end()},
                    .recipient_tag = peer_record != nullptr ? peer_record->pool_tag : contact->pool_tag};
  MessageBuffer buffer;
  output_.send_message(peer, encode_message(relay, control_key_, buffer));
}

void PublisherClient::update_activity(TimePoint now, PublisherActivity activity) {
  if (std::exchange(state_.activity, activity) != activity) report_to_standbys(now);
}

void PublisherClient::report_to_standbys(TimePoint now) {
  for (Route& route : routes_) {
    if (route.publisher && !is_active_publisher(route) && is_in_use(now, route)) send_heartbeat(now, route);
  }
}

void PublisherClient::report_silence(TimePoint now, Route& route) {
  if (!route.publisher || route.session.get_silence(now) < kSilenceWarningDelay || now < route.next_warning_time)
    return;
  route.next_warning_time = now + kWarningInterval;
  route.needs_hello = true;
  if (position_.has_stream_ended()) return;
  const char* state =
      route.refusal_cause.empty() ? "is unreachable: it does not answer heartbeats" : "refuses this seeder: ";
  output_.emit_event(
      LogEvent{LogEvent::Level::kWarning, fmt::format("the publisher at {} {}{}; retrying",
                                                      format_endpoint(*route.publisher), state, route.refusal_cause)});
}

void PublisherClient::update_next_timeout(TimePoint now) {
  next_timeout_ = activity_expiry_time_;
  for (const Route& route : routes_) {
    if (is_in_use(now, route)) next_timeout_ = std::min(next_timeout_, route.session.get_next_send_time());
  }
}

bool PublisherClient::is_active_publisher(const Route& route) const {
  return position_.epoch != 0 && route.session.get_reply().clock.epoch == position_.epoch;
}

// When the publisher stalls, a whole pool turns to its peers: first to those that have not noticed it, and afterwards
// to those that were answered first. Their copies would multiply the publisher's backlog.
bool PublisherClient::is_forwarding_suspended(TimePoint now, const HeartbeatSession& active_publisher_session) const {
  // Its own heartbeats wait in the publisher's queue, so the requester's silence is no fault of a path.
  if (active_publisher_session.get_retry_timeout() > kSlowHeartbeatInterval) return true;
  return active_publisher_session.is_slow() && (now - forwarding_time_ > active_publisher_session.get_retry_timeout() ||
                                                now - contact_time_ < kSlowHeartbeatInterval);
}

bool PublisherClient::is_voter_elsewhere(TimePoint now, const Route& route) const {
  return std::ranges::any_of(routes_, [&](const Route& other) {
    const HeartbeatReply& reply = other.session.get_reply();
    return &other != &route && reply.is_registered && reply.heartbeat_interval <= kFastHeartbeatInterval &&
           other.publisher && other.session.is_responsive(now);
  });
}

bool PublisherClient::is_pool_large() const {
  return std::ranges::any_of(routes_, [](const Route& route) { return route.session.is_slow(); });
}

// A publisher sends from the address at which it last heard this seeder, so a second route would break the connection.
bool PublisherClient::is_redundant(TimePoint now, const Route& route) const {
  return route.publisher && route.process_id != 0 && std::ranges::any_of(routes_, [&](const Route& other) {
           return &other < &route && other.process_id == route.process_id && other.session.is_responsive(now);
         });
}

bool PublisherClient::is_in_use(TimePoint now, const Route& route) const {
  if (route.publisher) return !is_redundant(now, route);
  // After a restart or a takeover, no seeder has an active publisher for a moment, and a large pool must not relay all
  // at once.
  const auto is_silent = [&](const Route& each) {
    return each.publisher && !each.session.is_responsive(now) && !is_redundant(now, each);
  };
  if (is_pool_large() && std::ranges::none_of(routes_, is_silent)) return false;
  const Route* active_publisher = find_responsive_active_publisher(now);
  if (active_publisher != nullptr && active_publisher != &route) return false;
  return (position_.epoch != 0 && !members_.get_members()->empty()) || needs_first_relay(now);
}

// Without an epoch or without members, nothing of the stream shows that a publisher runs, or who reaches it.
bool PublisherClient::needs_first_relay(TimePoint now) const {
  return !contacts_.empty() && std::ranges::any_of(routes_, [&](const Route& route) {
    return route.publisher && route.session.get_silence(now) >= kFirstRelayDelay;
  });
}

const PublisherClient::Route* PublisherClient::find_responsive_active_publisher(TimePoint now) const {
  const auto active_publisher = std::ranges::find_if(
      routes_, [&](const Route& route) { return is_active_publisher(route) && route.session.is_responsive(now); });
  return active_publisher == routes_.end() ? nullptr : &*active_publisher;
}

const PublisherClient::Route* PublisherClient::find_relay_target(TimePoint now) const {
  if (const Route* active_publisher = find_responsive_active_publisher(now))
    return active_publisher->publisher ? active_publisher : nullptr;
  // All relays choose the same successor, and prefer one with input.
  const auto get_rank = [](const Route& route) {
    return std::pair(route.session.get_reply().standby_id != 0, route.process_id);
  };
  const Route* target = nullptr;
  for (const Route& route : routes_) {
    if (!route.publisher || !route.session.get_reply().needs_relays || !route.session.is_responsive(now)) continue;
    if (target == nullptr || get_rank(route) > get_rank(*target)) target = &route;
  }
  return target;
}

const PublisherClient::Route* PublisherClient::find_directory_source(TimePoint now) const {
  if (members_.get_members()->size() >= kDirectoryBucketCount && now - failover_time_ < kDirectoryDelay) return nullptr;
  if (const Route* active_publisher = find_responsive_active_publisher(now)) return active_publisher;
  // A lost reply or two must not replace the whole table with that of a standby.
  if (state_.activity != PublisherActivity::kNone) return nullptr;
  const auto route = std::ranges::find_if(routes_, [&](const Route& each) { return each.session.is_responsive(now); });
  return route == routes_.end() ? nullptr : &*route;
}

}  // namespace braidcast
