#include "publisher/seeder_registry.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace braidcast {
namespace {

constexpr int kMaxQuorum = 5;
// In a large pool, however few seeders are fed. A few faulty ones are then no majority.
constexpr int kMinVoterCount = 15;
constexpr std::size_t kMaxRegistrationCount = 65'536;
constexpr std::size_t kMaxSessionCount = 16;  // Of one process within kCookieLifetime.
// How long a heartbeat may be overdue. A seeder repeats an unanswered one at least three times within it.
constexpr Duration kLivenessTimeout = 750ms;
// The seeders that a standby counts and would feed may fail together with the active publisher.
constexpr Duration kStandbyVoterTimeout = 200ms;
// Without any heartbeat for this long, the publisher is the likely cause. No seeder has expired by then.
constexpr Duration kContactTimeout = 2 * kFastHeartbeatInterval;
// A seeder that started during a silence is heard within this time of its next heartbeat: half of the longest round
// trip.
constexpr Duration kDiscoveryDelay = 160ms;
// It then needs a round trip for its cookie, which may be lost once.
constexpr Duration kMaxRegistrationDelay = 600ms;
// How long a heartbeat may be overdue before its seeder leaves the directory, which costs a message to every seeder.
constexpr Duration kListingTimeout = 1250ms;
// Above the slow interval with its repetitions. It bounds the age of a replayed or queued heartbeat.
constexpr Duration kCookieLifetime = 3s;
// A seeder that has not said that it leaves belongs to the pool for this long after its registration has expired. A
// crash therefore costs a pool of six or fewer its spare for no longer.
constexpr Duration kExpiredSeederTimeout = kRetentionDuration;
// A scan takes about 0.4 us for each seeder, so this keeps scans at 2% of a core in any pool.
constexpr Duration kScanIntervalPerSeeder = 16us;
// The share of the upload cap that fills the member tables when all seeders register at once.
constexpr double kDirectoryShare = 0.15;
constexpr Duration kMaxNearRtt = 100ms;  // Beyond it, changing to peers and back takes over a second.

ProcessId get_process_id(const Heartbeat& heartbeat, bool is_relayed) {
  return is_relayed ? heartbeat.process_token : compute_process_id(heartbeat.process_token);
}

Endpoint resolve_member_endpoint(const Endpoint& advertised, const Endpoint& source) {
  const bool is_unspecified =
      advertised.address == Endpoint{}.address || advertised.address == Endpoint::from_ipv4(0, 0).address;
  return {is_unspecified ? source.address : advertised.address, advertised.port == 0 ? source.port : advertised.port};
}

}  // namespace

SeederRegistry::SeederRegistry(const RegistryConfig& config, const Signer& signer)
    : config_(config),
      signer_(signer),
      cookie_key_(derive_mac_key(config.entropy, "heartbeat cookie")),
      directory_(compute_mac(cookie_key_, {})) {}

HeartbeatReply SeederRegistry::accept_heartbeat(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat,
                                                bool is_relayed) {
  HeartbeatReply reply{.session_id = heartbeat.session_id,
                       .sequence = heartbeat.sequence,
                       .send_time = heartbeat.send_time,
                       .cookie = make_cookie(cookie_key_, now, source, heartbeat.session_id),
                       .heartbeat_interval = kFastHeartbeatInterval};
  if (!is_acceptable(now, source, heartbeat, is_relayed)) {
    if (!process_sources_.contains(get_process_id(heartbeat, is_relayed))) record_unregistered_seeder(now, source);
    return reply;
  }

  std::erase(unregistered_sources_, source);
  check_contact(now);
  last_heartbeat_time_ = now;
  auto& [registered_source, registration] = *update_route(now, source, heartbeat, is_relayed);
  if (!registration.is_live) registration.live_start_time = now;
  set_live(registration, false);  // Withdraws the reports of its previous heartbeat.
  // A heartbeat on a slower route may be the older one.
  if (heartbeat.send_time >= registration.heartbeat.send_time) registration.heartbeat = heartbeat;
  registration.heartbeat_time = now;
  registration.member_endpoint = resolve_member_endpoint(registration.heartbeat.advertised_endpoint, registered_source);
  set_live(registration, !registration.heartbeat.is_leaving);
  expired_seeders_.erase(registration.member_endpoint);
  if (live_count_ >= kMinHolderCount) sufficiency_time_ = now;
  update_record(now, registration);
  const bool was_preferred = registration.heartbeat_interval == kFastHeartbeatInterval;
  feeds_.update_feed(registration, was_preferred || !is_regaining_contact() ? feed_limit_ : 0);
  count_vote(registration, -1);
  const bool is_voter = registration.is_fed || registration.is_unfed_gateway || voter_count_ < kMinVoterCount ||
                        feeds_.nominate_seeder(registration);
  registration.heartbeat_interval = is_voter ? kFastHeartbeatInterval : get_max_heartbeat_interval();
  count_vote(registration, 1);

  reply.is_registered = true;
  reply.is_fed = registration.is_fed;
  reply.is_gateway = feeds_.is_gateway(registration);
  // After its start or a silence, the others may simply not have registered yet.
  reply.needs_relays = direct_count_ < kMinHolderCount && now - contact_start_time_ >= kFastHeartbeatInterval;
  reply.is_uplink_limited = is_uplink_limited();
  reply.fed_count = static_cast<std::uint16_t>(std::min(get_fed_count(), UINT16_MAX));
  reply.heartbeat_interval = registration.heartbeat_interval;
  reply.member_endpoint = registration.member_endpoint;
  return reply;
}

void SeederRegistry::add_directory_update(const Heartbeat& heartbeat, bool is_relayed, HeartbeatReply& reply) const {
  if (!reply.is_registered || !heartbeat.directory_version || *heartbeat.directory_version == directory_.get_version())
    return;
  reply.directory_update =
      directory_.get_update(*heartbeat.directory_version, heartbeat.session_id, reply.member_endpoint,
                            compute_directory_page_size(reply, is_relayed), heartbeat.site);
  if (reply.directory_update->is_partial) reply.directory_interval = compute_directory_page_interval();
}

bool SeederRegistry::is_stale(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat) const {
  const auto entry = registrations_.find(source);
  if (entry == registrations_.end()) return false;
  const Registration& registration = entry->second;
  // The seeder's clock may have stood still, so the fed seeders are always answered. Once they are heard, the others'
  // registrations expire.
  return registration.heartbeat_interval > kFastHeartbeatInterval &&
         heartbeat.session_id == registration.heartbeat.session_id &&
         (now - registration.heartbeat_time) - (heartbeat.send_time - registration.heartbeat.send_time) > kMaxReplyAge;
}

void SeederRegistry::await_relayed_seeders(TimePoint now) {
  discovery_end_time_ = std::max(discovery_end_time_, now + 2 * kFastHeartbeatInterval + kDiscoveryDelay);
}

void SeederRegistry::update_registrations(TimePoint now, DataRate stream_rate, bool has_backlog) {
  check_contact(now);
  if (now - contact_start_time_ > kLivenessTimeout) count_before_contact_ = 0;
  if (discovery_end_time_ != kDistantPast &&
      now >= discovery_end_time_ + (unregistered_sources_.empty() ? 0ms : kMaxRegistrationDelay)) {
    discovery_end_time_ = kDistantPast;
    unregistered_sources_.clear();
  }
  if (now < next_scan_time_) return;
  next_scan_time_ = now + kScanIntervalPerSeeder * std::ssize(registrations_);
  DataRate total_cap;
  int distant_count = 0;
  absl::flat_hash_set<SiteId> sites;
  direct_count_ = 0;
  for (auto& [source, registration] : registrations_) {
    const bool is_replaceable = has_backlog && registration.is_voter() && live_count_ > kMinVoterCount;
    const Duration timeout = is_replaceable ? kStandbyVoterTimeout : kLivenessTimeout;
    if (now - registration.heartbeat_time > registration.heartbeat_interval + timeout) set_live(registration, false);
    if (now >= registration.feed_resume_time) registration.feed_resume_time = kDistantPast;
    distant_count += registration.is_live && registration.heartbeat.rtt > kMaxNearRtt;
    direct_count_ += can_be_fed(registration);
    if (!registration.is_live) continue;
    total_cap += registration.heartbeat.upload_cap;
    sites.insert(registration.get_site());
  }
  for (auto entry = registrations_.begin(); entry != registrations_.end();) {
    Registration& registration = entry->second;
    const Duration silence = now - std::max(registration.heartbeat_time, contact_start_time_);
    if (silence > registration.heartbeat_interval + kListingTimeout) remove_record(registration);
    // The entry outlives its cookies, so that its heartbeats cannot be replayed.
    const bool is_expired = !registration.record && silence > kCookieLifetime;
    if (is_expired && !registration.heartbeat.is_leaving) expired_seeders_[registration.member_endpoint] = now;
    entry = is_expired ? remove_registration(entry) : std::next(entry);
  }
  absl::erase_if(expired_seeders_, [&](const auto& entry) { return now - entry.second > kExpiredSeederTimeout; });
  const DataRate mean_cap = total_cap / std::max(1, live_count_);
  is_pool_distant_ = 2 * distant_count > live_count_;
  can_pool_copy_ = can_copy_stream(mean_cap, stream_rate);
  feed_limit_ =
      std::min(compute_feed_limit(uplink_rate_, stream_rate, mean_cap, has_backlog), cpu_limiter_.compute_limit(now));
  // The seeders that were fed before a silence keep their slots until they have had time to return.
  const int limit = is_regaining_contact() ? std::clamp(get_fed_count(), 1, feed_limit_) : feed_limit_;
  feeds_.select_feeds(registrations_, {.feed_limit = limit,
                                       .compares_links = !is_uplink_limited(),
                                       .uses_gateways = sites.size() > 1 && can_pool_copy_,
                                       .is_limit_provisional = is_regaining_contact(),
                                       .stream = signer_.get_stream()});
}

bool SeederRegistry::is_awaiting_seeders(TimePoint now) const {
  const Duration duration = now - sufficiency_time_;
  return duration > kContactTimeout && duration < kRetentionDuration;
}

int SeederRegistry::get_quorum() const {
  if (discovery_end_time_ != kDistantPast) return kMaxQuorum;
  // The quorum spares one seeder of the pool. A silent or lagging one may only be congested or cut off, so it is that
  // spare, and lowers the quorum only if the others could not reach it.
  const int timely_count = live_count_ - lagging_count_;
  if (timely_count > kMaxQuorum) return kMaxQuorum;
  const auto is_silent = [](const auto& entry) { return !entry.second.is_live && !entry.second.heartbeat.is_leaving; };
  const bool is_spare_used =
      lagging_count_ > 0 || !expired_seeders_.empty() || std::ranges::any_of(registrations_, is_silent);
  return std::clamp(std::max(timely_count - (is_spare_used ? 0 : 1), count_before_contact_ - lagging_count_ - 1),
                    kMinHolderCount, kMaxQuorum);
}

int SeederRegistry::get_voter_count() const { return std::max(voter_count_, std::min(live_count_, kMinVoterCount)); }

int SeederRegistry::count_activity_reports(PublisherActivity activity) const {
  int report_count = 0;
  for (const auto& [reported_activity, count] : activity_counts_)
    report_count += reported_activity >= activity ? count : 0;
  return report_count;
}

int SeederRegistry::count_standby_reports(StandbyId standby_id) const {
  const auto entry = standby_counts_.find(standby_id);
  return entry == standby_counts_.end() ? 0 : entry->second;
}

int SeederRegistry::count_voters_live_since(TimePoint time) const {
  return static_cast<int>(std::ranges::count_if(registrations_, [&](const auto& entry) {
    return entry.second.is_voter() && entry.second.live_start_time <= time;
  }));
}

Duration SeederRegistry::get_max_heartbeat_interval() const {
  return live_count_ > kDirectoryBucketCount ? kSlowHeartbeatInterval : kFastHeartbeatInterval;
}

bool SeederRegistry::is_acceptable(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat,
                                   bool is_relayed) const {
  const TimePoint issue_time = heartbeat.cookie.issue_time;
  if (heartbeat.cookie != make_cookie(cookie_key_, issue_time, source, heartbeat.session_id) ||
      now - issue_time > kCookieLifetime) {
    return false;
  }
  // A relay can name any source and any process, so it cannot speak for a seeder that reaches the publisher by itself.
  const auto excludes_relay = [&](const Registration& registration) {
    return is_relayed && !registration.is_relayed && !registration.is_route_silent(now);
  };
  const ProcessId process_id = get_process_id(heartbeat, is_relayed);
  const auto entry = registrations_.find(source);
  if (entry != registrations_.end() && entry->second.process_id != process_id &&
      (excludes_relay(entry->second) || issue_time < entry->second.session_start_time)) {
    return false;
  }
  const auto process = process_sources_.find(process_id);
  if (process == process_sources_.end())
    return entry != registrations_.end() || registrations_.size() < kMaxRegistrationCount;
  const Registration& registration = registrations_.at(process->second);
  if (excludes_relay(registration)) return false;
  const auto& sessions = registration.sessions;
  const auto session = std::ranges::find(sessions, heartbeat.session_id, &SessionState::id);
  return session == sessions.end() ? sessions.size() < kMaxSessionCount : heartbeat.sequence > session->sequence;
}

// Silence from every seeder means that the publisher is paused or cut off. That must neither lower the quorum nor empty
// the seeders' tables afterwards.
void SeederRegistry::check_contact(TimePoint now) {
  const Duration silence = now - last_heartbeat_time_;
  if (silence <= kContactTimeout) return;
  contact_start_time_ = now;
  count_before_contact_ = static_cast<int>(registrations_.size());
  if (silence <= kLongOutageDuration) return;
  const Duration probe_interval = silence < kRetentionDuration ? kOutageProbeInterval : kFastHeartbeatInterval;
  discovery_end_time_ = now + probe_interval + kDiscoveryDelay;
}

void SeederRegistry::record_unregistered_seeder(TimePoint now, const Endpoint& source) {
  const bool is_discovering = discovery_end_time_ != kDistantPast || now - last_heartbeat_time_ > kLongOutageDuration;
  // More seeders than this would not raise the quorum any further.
  if (!is_discovering || registrations_.contains(source) || std::ssize(unregistered_sources_) > kMaxQuorum) return;
  if (std::ranges::count(unregistered_sources_, source) == 0) unregistered_sources_.push_back(source);
}

Registrations::iterator SeederRegistry::update_route(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat,
                                                     bool is_relayed) {
  const ProcessId process_id = get_process_id(heartbeat, is_relayed);
  auto entry = registrations_.find(source);
  if (entry != registrations_.end() && entry->second.process_id != process_id) {
    if (process_sources_.contains(process_id)) {
      remove_registration(entry);
    } else {
      process_sources_.erase(entry->second.process_id);  // A restarted seeder keeps its member record and its feed.
    }
  }
  const auto [process, is_new] = process_sources_.try_emplace(process_id, source);
  entry = registrations_.try_emplace(process->second).first;
  Registration& registration = entry->second;
  if (is_new) {
    set_live(registration, false);
    registration.heartbeat = heartbeat;
    registration.session_start_time = now;
    registration.process_id = process_id;
    registration.sessions.clear();
  }

  auto& sessions = registration.sessions;
  const auto is_same_session = [&](const SessionState& each) { return each.id == heartbeat.session_id; };
  const auto session = std::ranges::find_if(sessions, is_same_session);
  const bool is_on_route = source == entry->first || (session != sessions.end() && session->source == entry->first &&
                                                      is_relayed == registration.is_relayed);
  const auto is_obsolete = [&](const SessionState& each) {
    return is_same_session(each) || now - each.time > kCookieLifetime;
  };
  std::erase_if(sessions, is_obsolete);
  sessions.push_back({heartbeat.session_id, heartbeat.sequence, source, now});

  const bool is_preferred = registration.is_relayed && !is_relayed;
  if (!is_on_route && !is_preferred && !registration.is_route_silent(now)) return entry;
  registration.is_relayed = is_relayed;
  registration.route_time = now;
  if (source == entry->first) return entry;
  registration.session_start_time = now;
  auto node = registrations_.extract(entry);
  process->second = node.key() = source;
  return registrations_.insert(std::move(node)).position;
}

Registrations::iterator SeederRegistry::remove_registration(Registrations::iterator entry) {
  set_live(entry->second, false);
  remove_record(entry->second);
  process_sources_.erase(entry->second.process_id);
  return registrations_.erase(entry);
}

void SeederRegistry::set_live(Registration& registration, bool is_live) {
  if (registration.is_live == is_live) return;
  count_vote(registration, -1);
  registration.is_live = is_live;
  count_vote(registration, 1);
  const int step = is_live ? 1 : -1;
  const Heartbeat& heartbeat = registration.heartbeat;
  live_count_ += step;
  if (registration.required_timely_count > 0) lagging_count_ += step;
  standby_counts_[heartbeat.standby_id] += step;
  if (standby_counts_[heartbeat.standby_id] == 0) standby_counts_.erase(heartbeat.standby_id);
}

void SeederRegistry::count_vote(const Registration& registration, int step) {
  if (!registration.is_voter()) return;
  voter_count_ += step;
  activity_counts_[registration.heartbeat.activity] += step;
}

void SeederRegistry::update_record(TimePoint now, Registration& registration) {
  const Heartbeat& heartbeat = registration.heartbeat;
  const bool is_listed = !heartbeat.is_draining && !heartbeat.is_leaving;
  if (is_listed && registration.record && registration.record->endpoint == registration.member_endpoint &&
      registration.record->upload_cap == heartbeat.upload_cap && registration.record->site == heartbeat.site &&
      registration.record->pool_tag == heartbeat.pool_tag &&
      registration.record->extensions == heartbeat.member_extensions) {
    return;
  }
  remove_record(registration);
  if (!is_listed) return;
  MemberRecord record{registration.member_endpoint, heartbeat.upload_cap,
                      StreamTime{now.time_since_epoch() + config_.clock_offset}};
  record.site = heartbeat.site;
  record.pool_tag = heartbeat.pool_tag;
  record.extensions = heartbeat.member_extensions;
  sign_record(record, signer_);
  registration.bucket_index = directory_.add_member(record);
  registration.record = record;
}

void SeederRegistry::remove_record(Registration& registration) {
  if (registration.record) directory_.remove_member(registration.bucket_index, *registration.record);
  registration.record.reset();
}

Duration SeederRegistry::compute_directory_page_interval() const {
  return kMaxIpPacketSize * live_count_ / (config_.upload_cap * kDirectoryShare);
}

}  // namespace braidcast
