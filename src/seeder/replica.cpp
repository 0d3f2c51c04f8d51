#include "seeder/replica.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/assert.h"
#include "fetch/path.h"

namespace braidcast {
namespace {

// The time without the newest published segment after which a seeder takes no new viewers.
constexpr Duration kStaleTimeout = 1500ms;
// The served clock offset includes the drift of this long, and is then renewed.
constexpr Duration kClockLifetime = 1s;
constexpr Duration kRegistrationTimeout = 3s;
// A takeover has completed by then, so that viewers cannot keep the sides of a split network from publishing.
constexpr Duration kMinReportedEpochAge = 2s;
// A publisher may feed all seeders for this long after its start.
constexpr Duration kFeedSettlingDuration = 10s;
// The first commit that a replica learns of may be old. It has the clock within this time.
constexpr Duration kCommitDatingDuration = 5s;
constexpr Duration kMaxClockError = 1s;

}  // namespace

Replica::Replica(const ReplicaConfig& config, const Server& server, UplinkProber& prober, NodeOutput& output)
    : server_(server),
      prober_(prober),
      key_(std::make_shared<const SeederKey>(config.key)),
      output_(output, *key_),
      signing_keys_(key_->certificate ? std::make_shared<std::vector<PublicKey>>(key_->certificate->list_keys())
                                      : nullptr),
      verifier_(signing_keys_ ? config.pool_public_key : key_->publisher_public_key, config.signature_cache,
                key_->stream, signing_keys_),
      control_key_(derive_control_key(config.key)),
      fetcher_({.credential = derive_credential(config.key, {.role = Claims::Role::kSeeder}),
                .verifier = verifier_,
                .entropy = derive_secret(config.entropy, "fetcher")},
               output_, *this),
      position_{.earlier_segment = config.earlier_segment},
      members_(verifier_),
      store_(output_),
      publisher_client_({control_key_, config.entropy, config.publishers, config.advertised_endpoint, config.upload_cap,
                         config.site, config.pool_tag, config.websocket_url},
                        position_, members_, output_),
      monitor_(control_key_, config.upload_cap, config.entropy, store_, members_, output_),
      selector_(members_, fetcher_, output_, config.upload_cap, derive_random_seed(config.entropy, "peer choice")),
      final_commits_(config.final_commit_storage),
      content_(std::make_shared<const ServerContent>(
          ServerContent{.stream = key_->stream, .is_accepting = false, .key = key_})) {}

void Replica::set_certificate(const StreamCertificate& certificate, bool accepts_replaced_key) {
  *signing_keys_ = certificate.list_keys(accepts_replaced_key);
  if (key_->certificate == certificate) return;
  SeederKey key = *key_;
  key.publisher_public_key = certificate.public_key;
  key.certificate = certificate;
  key_ = std::make_shared<const SeederKey>(std::move(key));
  output_.emit_event(
      LogEvent{LogEvent::Level::kInfo, fmt::format("accepting the key {:016x}", certificate.get_key().revocation_id)});
}

bool Replica::is_signed_by(const StreamCertificate& certificate) const {
  const Verifier verifier(certificate.public_key, nullptr, get_stream(),
                          std::make_shared<const std::vector<PublicKey>>(certificate.list_keys()));
  const auto is_valid = [&](const auto& record) { return !record || verify_record(*record, verifier); };
  return is_valid(position_.epoch_record) && is_valid(position_.ingest_record) && is_valid(position_.newest_commit) &&
         std::ranges::all_of(store_.get_stored_segments().list_segments(),
                             [&](SegmentNumber segment) { return is_valid(store_.get_window().find_commit(segment)); });
}

ReplicaStatistics Replica::get_statistics(TimePoint now) const {
  return {.stream_name = std::string(key_->get_stream_name()),
          .is_registered = is_registered(now),
          .is_fed = publisher_client_.is_origin_responsive(now),
          .is_accepting = is_accepting_,
          // Peers that have nothing newer suggest a failed publisher, and bootstrap records must outlast that.
          .is_cut_off = is_cut_off(now) && (!monitor_.has_contacts() || store_.get_stored_count() == 0),
          .epoch = position_.epoch,
          .stored_segment_count = store_.get_stored_count(),
          .member_count = static_cast<int>(members_.get_members()->size()),
          .peer_count = selector_.get_peer_count(),
          .stream = get_stream(),
          .is_live = content_->has_open_stream,
          .commit_age = now - std::min(commit_time_, now),
          .viewer_count = audience_.count_viewers(),
          .reported_counts = reported_counts_,
          .media_rate = store_.get_window().get_media_rate(),
          .exceeds_admitted_rate = exceeds_admitted_rate(rate_, admitted_rate_),
          .has_caught_up = current_time_ != kDistantPast};
}

StreamReport::State Replica::get_state(TimePoint now) const {
  if (!position_.newest_commit || position_.newest_commit->flags.is_end_of_stream) return StreamReport::State::kIdle;
  return commit_time_ <= now - kStreamStopTimeout ? StreamReport::State::kStopped : StreamReport::State::kLive;
}

void Replica::date_newest_commit(TimePoint now) {
  const std::optional<Commit>& commit = position_.newest_commit;
  if (!commit || now - resume_time_ > kCommitDatingDuration) return;
  if (const std::optional<Duration> offset = get_clock_offset(now, commit->descriptor.epoch)) {
    const StreamTime publication_time = commit->descriptor.ingest_time + commit->ingest_duration + commit->commit_delay;
    commit_time_ = std::min(commit_time_, TimePoint{publication_time.time_since_epoch() - *offset + kMaxClockError});
  }
}

bool Replica::receive_datagram(TimePoint now, const Datagram& datagram) {
  const std::optional<DataSize> received_size = publisher_client_.count_datagram(datagram);
  if (received_size && has_message_type(datagram.payload, ControlType::kUplinkProbe)) {
    const auto probe = authenticate_control_message<UplinkProbe>(datagram.payload, control_key_);
    if (!probe || probe->kind != UplinkProbe::Kind::kRequest) return true;
    prober_.send_answer(now, datagram, probe->id, control_key_, *received_size);
    publisher_client_.report_uplink_measurement(now, datagram.source);
    return true;
  }
  if (is_control_message(datagram.payload)) return receive_control_message(now, datagram);
  const auto type = static_cast<MessageType>(datagram.payload[0]);
  if (type == MessageType::kMedia) selector_.count_packet(datagram.source);
  fetcher_.receive_datagram(now, datagram);
  const Path* path = type == MessageType::kStatus ? fetcher_.find_path(datagram.source) : nullptr;
  if (path != nullptr && path->get_status().clock.epoch > position_.epoch) publisher_client_.request_epoch_record(now);
  // While it catches up, any announcement may bring new work.
  has_changes_ |= type == MessageType::kStatus && (!is_accepting_ || replicator_.get_newest_missing_segment() != 0);
  return true;
}

void Replica::process_timeouts(TimePoint now) {
  if (now >= next_update_time_) {
    next_update_time_ = now + kSeederUpdateInterval;
    store_.evict_segments(now);
    date_newest_commit(now);
    has_changes_ = are_sources_due_ = true;
  }
  if (now >= publisher_client_.get_next_timeout() && publisher_client_.process_timeouts(now))
    selector_.poll_origin(now);
  while (const auto publisher = publisher_client_.take_silent_publisher()) fetcher_.send_probe(now, *publisher, 0);
  if (now >= get_monitor_timeout()) monitor_.process_timeouts(now);
  has_changes_ |= now >= replicator_.get_next_timeout();
  // The fetcher's requests follow the plans, so it waits for the changes to be applied.
  if (!has_changes_ && now >= fetcher_.get_next_timeout()) fetcher_.process_timeouts(now);
}

TimePoint Replica::get_next_timeout() const {
  return std::min({next_update_time_, fetcher_.get_next_timeout(), publisher_client_.get_next_timeout(),
                   get_monitor_timeout(), replicator_.get_next_timeout()});
}

// A seeder that is about to exit must not count as a holder.
TimePoint Replica::get_monitor_timeout() const { return is_draining_ ? kNever : monitor_.get_next_timeout(); }

void Replica::restart_catch_up(TimePoint now) {
  resume_time_ = now;
  current_time_ = kDistantPast;
  is_accepting_ = false;
}

void Replica::add_referred_members(TimePoint now, std::span<const MemberRecord> members) {
  if (publisher_client_.get_registration_time() != kDistantPast) return;
  for (const MemberRecord& member : members) members_.add_provisional_member(now, member);
}

void Replica::begin_drain(TimePoint now) {
  is_draining_ = true;
  publisher_client_.report_draining(now);
}

void Replica::set_upload_rate(DataRate upload_rate, std::size_t replica_count) {
  publisher_client_.set_upload_cap(upload_rate);
  monitor_.set_upload_cap(upload_rate / static_cast<double>(replica_count));
}

StreamMeasurement Replica::measure_load(TimePoint now) {
  const SegmentWindow& window = store_.get_window();
  // The size does not depend on the durations that the publisher states.
  StreamMeasurement measurement{.rate = window.compute_size() / kRetentionDuration,
                                .has_ended = position_.has_stream_ended()};
  const bool has_media = measurement.rate > DataRate{};
  if (has_media && !measurement.has_ended) measurement.rate = std::max(measurement.rate, window.get_media_rate());
  if (const Commit* commit = window.get_newest_commit()) measurement.newest_segment = commit->descriptor;
  load_start_time_ = has_media ? std::min(load_start_time_, now) : kNever;

  // A takeover lowers the count only briefly.
  const HeartbeatReply* reply = publisher_client_.get_active_publisher_reply(now);
  if (reply != nullptr && (load_start_time_ > now - kFeedSettlingDuration || reply->fed_count >= fed_count_ ||
                           now - fed_count_time_ > kRetentionDuration)) {
    fed_count_ = reply->fed_count;
    fed_count_time_ = now;
  }
  const auto member_count = static_cast<double>(members_.get_members()->size());
  const bool needs_copies = fed_count_ > 0 && fed_count_ < member_count && !position_.has_stream_ended();
  measurement.copy_ratio = needs_copies ? 1 - fed_count_ / member_count : 0;
  return measurement;
}

void Replica::apply_admission(TimePoint now, const StreamAdmission& admission) {
  rate_ = admission.get_rate();
  admitted_rate_ = admission.get_admitted_rate();
  has_reliable_rate_ = admission.has_reliable_rate(now);
}

void Replica::measure_audience(TimePoint now, const ServerStatistics& server) {
  reported_counts_ = {};
  for (const auto& [stream, counts] : server.reported_counts) {
    if (stream == get_stream()) reported_counts_ += counts;
  }
  audience_.add_sample(now, reported_counts_.played_count + reported_counts_.recent_skip_count);
}

void Replica::StreamOutput::emit_event(Event event) {
  const std::string name(key_.get_stream_name());
  const auto add_name = [&](const std::string& text) {
    return name.empty() ? text : fmt::format("stream {}: {}", name, text);
  };
  if (const auto* stored = std::get_if<StoredEvent>(&event)) {
    output_.emit_event(StoredEvent{stored->segment, key_.stream, name});
  } else if (const auto* evicted = std::get_if<EvictedEvent>(&event)) {
    output_.emit_event(EvictedEvent{evicted->segment, key_.stream, name});
  } else if (const auto* entry = std::get_if<LogEvent>(&event)) {
    output_.emit_event(LogEvent{entry->level, add_name(entry->message)});
  } else if (const auto* finished = std::get_if<FinishedEvent>(&event)) {
    // The publisher of one named stream must not end the process.
    output_.emit_event(name.empty() ? event : LogEvent{LogEvent::Level::kWarning, add_name(finished->error)});
  }
}

void Replica::handle_part(TimePoint now, const PartPointer& part) {
  const SegmentDescriptor& descriptor = part->get_manifest().descriptor;
  position_.observe_ingest_record({descriptor, part->get_manifest().ingest_signature});
  if (store_.add_part(now, part)) {
    completed_segments_.push_back(descriptor.segment);
    if (is_announced(fetcher_.get_paths(), descriptor.segment)) store_.mark_announced(descriptor.segment);
  }
  contact_time_ = now;
  replicator_.record_part(now, descriptor.segment);
  has_changes_ = true;
}

void Replica::handle_commit(TimePoint now, const Commit& commit) {
  if (commit.descriptor.segment > position_.get_newest_commit_segment()) {
    commit_time_ = now;
    audience_.add_commit(commit);
  }
  position_.observe_commit(commit);
  clock_.add_commit(now, commit);
  final_commits_.add_commit(commit);
  const SegmentNumber epoch = commit.descriptor.epoch;
  // The word of peers alone must not evict a segment early.
  const bool has_own_reading = publisher_client_.get_clock().get_offset(now, epoch).has_value();
  store_.add_commit(now, commit, has_own_reading ? get_clock_offset(now, epoch) : std::nullopt);
  // Viewers react to this commit, which is sooner than the next measurement.
  if (has_reliable_rate_) rate_ = std::max(rate_, store_.get_window().get_media_rate());
  has_changes_ = true;
}

bool Replica::accept_pool_tag(TimePoint /*now*/, const Endpoint& source, const Welcome& welcome) {
  if (welcome.pool_tag == 0) return publisher_client_.is_publisher(source);
  const MemberRecord* record = members_.find_record(source);
  return is_same_pool(welcome.pool_tag, record != nullptr ? record->pool_tag : publisher_client_.get_pool_tag());
}

void Replica::handle_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal) {
  if (refusal.reason == Refusal::Reason::kUnsupportedVersion)
    publisher_client_.receive_version_refusal(now, source, refusal.version);
}

bool Replica::receive_control_message(TimePoint now, const Datagram& datagram) {
  if (const auto reply = authenticate_control_message<HeartbeatReply>(datagram.payload, control_key_)) {
    if (!publisher_client_.has_session(reply->session_id)) return true;
    receive_records(now, reply->epoch_record, reply->newest_commit);
    if (publisher_client_.receive_reply(now, datagram.source, *reply)) {
      // The Welcome follows the registration, and opens the connection a round trip sooner.
      publisher_client_.process_timeouts(now);
      fetcher_.send_probe(now, datagram.source, 0);
    }
    if (const auto request = publisher_client_.take_final_commit_request())
      send_final_commits(request->first, request->second);
    if (const HeartbeatReply* active_publisher_reply = publisher_client_.get_active_publisher_reply(now)) {
      store_.retain_pending_segments(now, active_publisher_reply->first_pending_segment);
    }
    if (reply->is_registered) monitor_.set_own_endpoint(publisher_client_.get_member_endpoint());
    has_changes_ = are_sources_due_ = true;
  } else if (const auto notice = authenticate_control_message<Notice>(datagram.payload, control_key_)) {
    if (publisher_client_.is_publisher(datagram.source)) receive_records(now, notice->epoch_record, notice->commit);
  } else if (const auto relay = authenticate_control_message<Relay>(datagram.payload, control_key_)) {
    publisher_client_.receive_relay(now, datagram.source, *relay);
  } else if (auto inventory = authenticate_control_message<Inventory>(datagram.payload, control_key_)) {
    if (inventory->sender == Endpoint{}) inventory->sender = datagram.source;
    receive_inventory(now, *inventory, datagram.payload.size());
  } else if (const auto refusal = decode_control_message<HeartbeatRefusal>(datagram.payload)) {
    publisher_client_.receive_refusal(now, *refusal);
  } else if (const auto epoch_report = decode_control_message<EpochReport>(datagram.payload)) {
    if (position_.needs_epoch_report(now, *epoch_report) && server_.verify_epoch_report(now, datagram, *epoch_report) &&
        position_.accept_epoch_report(now, *epoch_report, verifier_)) {
      if (epoch_report->commit) apply_saved_end(*epoch_report->commit);
      // A viewer's commit may be of any age, so only a server's next one shows that the stream runs.
      if (epoch_report->commit && commit_time_ == kNever) commit_time_ = now - kStreamStopTimeout;
      publisher_client_.mark_epoch_stopped();
      has_changes_ = true;
    }
  } else {
    return false;
  }
  return true;
}

void Replica::send_final_commits(const Endpoint& publisher, SegmentNumber first_timeline) {
  MessageBuffer buffer;
  for (const Commit& commit : final_commits_.list_commits_since(first_timeline))
    output_.send_burst(
        {.destination = publisher, .message = encode_message(Notice{.commit = commit}, control_key_, buffer)});
}

void Replica::apply_saved_end(const Commit& reported_commit) {
  const std::span<const Commit> commits = final_commits_.list_commits_since(reported_commit.descriptor.timeline);
  if (!commits.empty()) position_.observe_commit(commits.back());
}

void Replica::receive_inventory(TimePoint now, const Inventory& inventory, std::size_t size) {
  if (is_draining_ || !is_same_pool(inventory.recipient_tag, publisher_client_.get_pool_tag())) return;
  const auto members = members_.get_members();
  const InventoryResult result = monitor_.receive_inventory(now, inventory, size);
  // The Welcome follows the answer to the challenge, and opens the connection a round trip sooner.
  if (result == InventoryResult::kUnverifiedReplicationRequest) fetcher_.send_probe(now, inventory.sender, 0);
  const bool is_replication_request = result == InventoryResult::kReplicationRequest;
  if (is_replication_request || members != members_.get_members()) has_changes_ = are_sources_due_ = true;
  // The holder is reachable again, whatever the connection's retries have shown.
  const Path* path = fetcher_.find_path(inventory.sender);
  if (is_replication_request && path != nullptr && path->get_silence(now) > kSeederPauseThreshold / 4)
    fetcher_.poll_sender(now, inventory.sender);
}

void Replica::receive_records(TimePoint now, const std::optional<EpochRecord>& record,
                              const std::optional<Commit>& commit) {
  if (record && record->epoch > position_.epoch && verify_record(*record, verifier_)) {
    position_.observe_epoch_record(*record);
    has_changes_ = true;
  }
  if (commit && commit->descriptor.segment > position_.get_newest_commit_segment() &&
      verify_record(*commit, verifier_)) {
    handle_commit(now, *commit);
  }
}

void Replica::update_replication(TimePoint now) {
  has_changes_ = false;
  BRAIDCAST_ASSERT(position_.epoch >= applied_epoch_);
  if (const SegmentNumber epoch = std::exchange(applied_epoch_, position_.epoch); epoch != position_.epoch) {
    if (epoch != 0) position_.next_epoch_report_time = now + kMinReportedEpochAge;
    replicator_.handle_new_epoch(now);
    publisher_client_.handle_new_epoch(now);
  }
  for (const SegmentNumber segment : completed_segments_) publisher_client_.acknowledge_segment(now, segment);
  completed_segments_.clear();
  const PublisherView publishers{publisher_client_.get_origin(now), publisher_client_.is_origin_responsive(now),
                                 publisher_client_.get_active_publisher_reply(now),
                                 publisher_client_.find_former_publisher(now), publisher_client_.is_gateway()};
  if (std::exchange(are_sources_due_, false))
    replicator_.update_sources(now, publishers, get_own_endpoint(), publisher_client_.get_site());
  replicator_.update_plans(now, publishers, prober_.get_rate(), server_.has_spare_cpu());
}

void Replica::update_admission_state(TimePoint now, bool has_revocations) {
  const SegmentNumber newest_segment = position_.get_newest_commit_segment();
  // A second of contact with peers has shown whatever they hold.
  const bool has_asked_peers = now - resume_time_ > kSeederPauseThreshold && newest_segment != 0;
  const bool is_informed = publisher_client_.get_registration_time() >= resume_time_ || has_asked_peers;
  // The segments before the newest are on their way, and a viewer's job waits for its part.
  const SegmentNumber missing_segment = replicator_.get_newest_missing_segment();
  if (is_informed && store_.is_settled(newest_segment) && missing_segment <= newest_segment) current_time_ = now;
  // The previous epoch's last segment may be scarce or lost, and viewers need senders before the new one's first
  // commit.
  if (has_asked_peers && newest_segment < position_.epoch && publisher_client_.is_origin_responsive(now))
    current_time_ = now;
  // Between streams no publisher is needed, and any server would tell of the next one.
  const bool is_stream_running = position_.epoch != 0 && !position_.has_stream_ended();
  const bool hears_publisher = now - publisher_client_.get_registration_time() < kStaleTimeout;
  const bool has_peer = monitor_.has_contacts() || hears_publisher;
  const HeartbeatReply* active_publisher_reply = publisher_client_.get_active_publisher_reply(now);
  if (active_publisher_reply != nullptr)
    had_active_publisher_input_ = active_publisher_reply->activity != PublisherActivity::kIdle;
  // In a pause of the input, a standby takes over only when the input returns.
  if (active_publisher_reply != nullptr || (!is_stream_running && has_peer) ||
      (hears_publisher && !had_active_publisher_input_))
    contact_time_ = now;
  // What it holds stays available when the only publisher fails.
  const bool is_exhausted = is_cut_off(now) && is_stream_running && store_.get_stored_count() == 0;
  is_accepting_ = now - current_time_ < kStaleTimeout && has_revocations && !is_exhausted;
}

bool Replica::is_registered(TimePoint now) const {
  return now > kDistantPast && now - publisher_client_.get_registration_time() < kRegistrationTimeout;
}

bool Replica::is_cut_off(TimePoint now) const { return now - contact_time_ > kRegistrationTimeout; }

bool Replica::update_content(TimePoint now) {
  const std::optional<Duration> offset = get_clock_offset(now, position_.epoch);
  const SegmentNumber clock_epoch = offset ? position_.epoch : 0;
  const HeartbeatReply* active_publisher_reply = publisher_client_.get_active_publisher_reply(now);
  const CorruptionFlags corruption_flags =
      active_publisher_reply != nullptr ? active_publisher_reply->corruption_flags : CorruptionFlags{};
  const bool has_excess_rate = exceeds_admitted_rate(rate_, admitted_rate_);
  const bool is_live = get_state(now) == StreamReport::State::kLive;
  if (now < clock_expiry_time_ && content_->key == key_ && content_->corruption_flags == corruption_flags &&
      content_->clock_epoch == clock_epoch && content_->window.shares_all_entries(store_.get_window()) &&
      content_->members == members_.get_members() && content_->is_accepting == is_accepting_ &&
      content_->exceeds_admitted_rate == has_excess_rate && content_->live_rate.has_value() == is_live) {
    return false;
  }
  clock_expiry_time_ = now + kClockLifetime;
  const Duration drift = scale_duration(kClockLifetime + kSeederUpdateInterval, StreamClockBound::kMaxDrift);
  const bool has_open_stream = position_.newest_commit && !position_.newest_commit->flags.is_end_of_stream;
  content_ = std::make_shared<const ServerContent>(
      ServerContent{.stream = get_stream(),
                    .window = store_.get_window(),
                    .members = members_.get_members(),
                    .clock_epoch = clock_epoch,
                    .clock_offset = offset.value_or(Duration{}) + drift,
                    .is_accepting = is_accepting_,
                    .corruption_flags = corruption_flags,
                    .has_open_stream = has_open_stream,
                    .key = key_,
                    .exceeds_admitted_rate = has_excess_rate,
                    .live_rate = is_live ? std::optional(store_.get_window().get_media_rate()) : std::nullopt});
  return true;
}

Endpoint Replica::get_own_endpoint() const {
  return monitor_.get_own_endpoint().value_or(publisher_client_.get_member_endpoint());
}

std::optional<Duration> Replica::get_clock_offset(TimePoint now, SegmentNumber epoch) const {
  return clock_.select_offset(now, epoch, publisher_client_.get_clock(), fetcher_.get_clock());
}

}  // namespace braidcast
