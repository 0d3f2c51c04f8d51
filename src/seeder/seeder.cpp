#include "seeder/seeder.h"

#include <algorithm>

#include "fetch/path.h"

namespace braidcast {
namespace {

// The resolution of sender replacement and eviction. Parts, acknowledgements and commits do not wait for it.
constexpr Duration kUpdateInterval = 100ms;
// A gap this long between calls means that the process was paused, and that what it knows is old.
constexpr Duration kPauseThreshold = 1s;
// The time without the newest published segment after which a seeder takes no new viewers.
constexpr Duration kStaleTimeout = 1500ms;
// The served clock offset includes the drift of this long, and is then renewed.
constexpr Duration kClockLifetime = 1s;
constexpr Duration kRegistrationTimeout = 3s;
// Viewers need a few round trips to replace a sender, and finish the segments that they have requested.
constexpr Duration kDrainDuration = 2s;
// A takeover has completed by then, so that viewers cannot keep the sides of a split network from publishing.
constexpr Duration kMinReportedEpochAge = 2s;

}  // namespace

Seeder::Seeder(const SeederConfig& config, NodeOutput& output)
    : output_(output),
      verifier_(config.key.publisher_public_key, config.signature_cache),
      control_key_(derive_control_key(config.key)),
      server_({.key = config.key,
               .entropy = derive_secret(config.entropy, "server"),
               .upload_cap = config.upload_cap,
               .unix_time_offset = config.unix_time_offset,
               .process_id = derive_random_seed(config.entropy, "process ID")},
              output),
      prober_(control_key_, config.upload_cap, config.entropy, server_.get_output()),
      fetcher_({.credential = derive_credential(config.key, {.role = Claims::Role::kSeeder}),
                .verifier = verifier_,
                .entropy = derive_secret(config.entropy, "fetcher")},
               capped_output_, *this),
      members_(verifier_),
      store_(output),
      publisher_client_(
          {control_key_, config.entropy, config.publishers, config.advertised_endpoint, config.upload_cap}, position_,
          members_, capped_output_),
      monitor_(control_key_, config.upload_cap, config.entropy, store_, members_, capped_output_),
      selector_(members_, fetcher_, output, config.upload_cap, derive_random_seed(config.entropy, "peer choice")),
      publishers_(config.publishers),
      delivery_counter_(control_key_, config.upload_cap, config.publishers, capped_output_),
      revocations_(config.key, config.upload_cap, config.revocation_storage, config.entropy,
                   std::bind_front(&Server::send_message, &server_)) {}

SeederStatistics Seeder::get_statistics() const {
  return {
      .is_registered = now_ > kDistantPast && now_ - publisher_client_.get_registration_time() < kRegistrationTimeout,
      .is_fed = publisher_client_.is_origin_responsive(now_),
      .is_accepting = is_accepting_,
      // Peers that have nothing newer suggest a failed publisher, and bootstrap records must outlast that.
      .is_cut_off = is_cut_off(now_) && (!monitor_.has_contacts() || store_.get_stored_count() == 0),
      .is_draining = drain_end_time_ != kNever,
      .epoch = position_.epoch,
      .stored_segment_count = store_.get_stored_count(),
      .member_count = static_cast<int>(members_.get_members()->size()),
      .peer_count = selector_.get_peer_count(),
      .key_fingerprint = compute_key_fingerprint(verifier_.get_public_key()),
      .revoked_token_count = denials_.revoked_token_count,
      .server = server_.get_statistics()};
}

void Seeder::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (datagram.payload.empty()) return;
  advance_time(now);
  const auto type = static_cast<MessageType>(datagram.payload[0]);
  if (type == MessageType::kRequest || type == MessageType::kHello) return server_.receive_datagram(now, datagram);
  delivery_counter_.count_datagram(datagram);
  if (type == MessageType::kCorruptionReport) {
    if (const auto report = server_.accept_corruption_report(now, datagram)) forward_corruption_report(now, *report);
  } else if (is_control_message(datagram.payload)) {
    receive_control_message(now, datagram);
  } else {
    if (type == MessageType::kMedia) selector_.count_packet(datagram.source);
    fetcher_.receive_datagram(now, datagram);
    const Path* path = type == MessageType::kStatus ? fetcher_.find_path(datagram.source) : nullptr;
    if (path != nullptr && path->get_status().clock.epoch > position_.epoch)
      publisher_client_.request_epoch_record(now);
    // While it catches up, any announcement may bring new work.
    has_changes_ |= type == MessageType::kStatus && (!is_accepting_ || replicator_.get_newest_missing_segment() != 0);
  }
  apply_changes(now);
}

void Seeder::forward_corruption_report(TimePoint now, const ForwardedReport& report) {
  advance_time(now);
  publisher_client_.forward_corruption_report(now, report);
}

void Seeder::process_timeouts(TimePoint now) {
  advance_time(now);
  if (now >= next_update_time_) {
    next_update_time_ = now + kUpdateInterval;
    store_.evict_segments(now);
    update_denials(now);
    has_changes_ = are_sources_due_ = true;
    finish_drain(now);
  }
  if (now >= publisher_client_.get_next_timeout() && publisher_client_.process_timeouts(now))
    selector_.poll_origin(now);
  while (const auto publisher = publisher_client_.take_silent_publisher()) fetcher_.send_probe(now, *publisher, 0);
  if (now >= get_monitor_timeout()) monitor_.process_timeouts(now);
  if (now >= prober_.get_next_timeout()) prober_.send_train(now, *members_.get_members(), get_own_endpoint());
  has_changes_ |= now >= replicator_.get_next_timeout();
  apply_changes(now);
  while (now >= fetcher_.get_next_timeout()) {
    fetcher_.process_timeouts(now);
    apply_changes(now);
  }
  server_.process_timeouts(now);
}

TimePoint Seeder::get_next_timeout() const {
  return std::min({next_update_time_, server_.get_next_timeout(), fetcher_.get_next_timeout(),
                   publisher_client_.get_next_timeout(), get_monitor_timeout(), replicator_.get_next_timeout(),
                   prober_.get_next_timeout()});
}

// A seeder that is about to exit must not count as a holder.
TimePoint Seeder::get_monitor_timeout() const {
  return drain_end_time_ == kNever ? monitor_.get_next_timeout() : kNever;
}

void Seeder::begin_shutdown(TimePoint now) {
  if (drain_end_time_ != kNever) return;
  advance_time(now);
  drain_end_time_ = now + kDrainDuration;
  publisher_client_.report_draining(now);
  update_content(now);
}

void Seeder::CappedOutput::emit_event(Event event) {
  if (std::holds_alternative<LogEvent>(event) || std::holds_alternative<FinishedEvent>(event)) {
    seeder_.output_.emit_event(std::move(event));
  }
}

void Seeder::handle_part(TimePoint now, const PartPointer& part) {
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

void Seeder::handle_commit(TimePoint now, const Commit& commit) {
  position_.observe_commit(commit);
  clock_.add_commit(now, commit);
  const SegmentNumber epoch = commit.descriptor.epoch;
  // The word of peers alone must not evict a segment early.
  const bool has_own_reading = publisher_client_.get_clock().get_offset(now, epoch).has_value();
  store_.add_commit(now, commit, has_own_reading ? get_clock_offset(now, epoch) : std::nullopt);
  has_changes_ = true;
}

void Seeder::handle_refusal(TimePoint now, const Endpoint& source, Refusal::Reason reason) {
  if (reason == Refusal::Reason::kUnsupportedVersion) publisher_client_.receive_version_refusal(now, source);
}

void Seeder::receive_control_message(TimePoint now, const Datagram& datagram) {
  if (const auto reply = authenticate_control_message<HeartbeatReply>(datagram.payload, control_key_)) {
    receive_records(now, reply->epoch_record, reply->newest_commit);
    if (publisher_client_.receive_reply(now, datagram.source, *reply)) {
      // The Welcome follows the registration, and opens the connection a round trip sooner.
      publisher_client_.process_timeouts(now);
      fetcher_.send_probe(now, datagram.source, 0);
    }
    if (const HeartbeatReply* active_publisher_reply = publisher_client_.get_active_publisher_reply(now)) {
      store_.retain_pending_segments(now, active_publisher_reply->first_pending_segment);
    }
    if (reply->is_registered) monitor_.set_own_endpoint(publisher_client_.get_member_endpoint());
    has_changes_ = are_sources_due_ = true;
  } else if (const auto notice = authenticate_control_message<Notice>(datagram.payload, control_key_)) {
    receive_records(now, notice->epoch_record, notice->commit);
  } else if (const auto relay = authenticate_control_message<Relay>(datagram.payload, control_key_)) {
    publisher_client_.receive_relay(now, datagram.source, *relay);
  } else if (auto inventory = authenticate_control_message<Inventory>(datagram.payload, control_key_)) {
    if (inventory->sender == Endpoint{}) inventory->sender = datagram.source;
    receive_inventory(now, *inventory, datagram.payload.size());
  } else if (const auto probe = authenticate_control_message<UplinkProbe>(datagram.payload, control_key_)) {
    prober_.receive_probe(now, datagram, *probe);
    publisher_client_.set_upload_cap(prober_.get_rate());
    monitor_.set_upload_cap(prober_.get_rate());
    update_content(now);
  } else if (const auto query = authenticate_control_message<DeliveryCount>(datagram.payload, control_key_)) {
    delivery_counter_.answer_query(now, datagram, *query, publisher_client_.get_origin(now) == datagram.source);
  } else if (const auto refusal = decode_control_message<HeartbeatRefusal>(datagram.payload)) {
    publisher_client_.receive_refusal(now, *refusal);
  } else if (const auto epoch_report = decode_control_message<EpochReport>(datagram.payload)) {
    if (position_.needs_epoch_report(now, *epoch_report) && server_.verify_epoch_report(now, datagram, *epoch_report) &&
        position_.accept_epoch_report(now, *epoch_report, verifier_)) {
      publisher_client_.mark_epoch_stopped();
      has_changes_ = true;
    }
  } else if (const auto report = authenticate_control_message<ViewerReport>(datagram.payload, control_key_)) {
    viewer_counter_.receive_report(now, datagram.source, *report);
  } else {
    has_changes_ |= revocations_.receive_datagram(now, datagram) && !is_accepting_ && revocations_.is_current();
  }
}

void Seeder::receive_inventory(TimePoint now, const Inventory& inventory, std::size_t size) {
  if (drain_end_time_ != kNever) return;
  const auto members = members_.get_members();
  const InventoryResult result = monitor_.receive_inventory(now, inventory, size);
  // The Welcome follows the answer to the challenge, and opens the connection a round trip sooner.
  if (result == InventoryResult::kUnverifiedReplicationRequest) fetcher_.send_probe(now, inventory.sender, 0);
  const bool is_replication_request = result == InventoryResult::kReplicationRequest;
  if (is_replication_request || members != members_.get_members()) has_changes_ = are_sources_due_ = true;
  // The holder is reachable again, whatever the connection's retries have shown.
  const Path* path = fetcher_.find_path(inventory.sender);
  if (is_replication_request && path != nullptr && path->get_silence(now) > kPauseThreshold / 4)
    fetcher_.poll_sender(now, inventory.sender);
}

void Seeder::receive_records(TimePoint now, const std::optional<EpochRecord>& record,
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

void Seeder::advance_time(TimePoint now) {
  if (now - std::exchange(now_, now) < kPauseThreshold) return;
  resume_time_ = now;
  current_time_ = kDistantPast;
  is_accepting_ = false;
  update_content(now);
}

void Seeder::apply_changes(TimePoint now) {
  if (!std::exchange(has_changes_, false)) return;
  if (const SegmentNumber epoch = std::exchange(applied_epoch_, position_.epoch); epoch != position_.epoch) {
    if (epoch != 0) position_.next_epoch_report_time = now + kMinReportedEpochAge;
    replicator_.handle_new_epoch(now);
    publisher_client_.handle_new_epoch(now);
  }
  for (const SegmentNumber segment : completed_segments_) publisher_client_.acknowledge_segment(now, segment);
  completed_segments_.clear();
  const PublisherView publishers{publisher_client_.get_origin(now), publisher_client_.is_origin_responsive(now),
                                 publisher_client_.get_active_publisher_reply(now),
                                 publisher_client_.find_former_publisher(now)};
  if (std::exchange(are_sources_due_, false)) replicator_.update_sources(now, publishers, get_own_endpoint());
  replicator_.update_plans(now, publishers, prober_.get_rate(), server_.has_spare_cpu());
  update_admission_state(now);
  update_content(now);
}

void Seeder::update_denials(TimePoint now) {
  revocations_.send_due_messages(now, *members_.get_members(), publishers_);
  viewer_counter_.count_viewers(now, content_->read_clock(now));
}

void Seeder::update_admission_state(TimePoint now) {
  if (!revocations_.is_current()) revocations_.advance_catch_up(now, *members_.get_members(), publishers_);
  const SegmentNumber newest_segment = position_.get_newest_commit_segment();
  // A second of contact with peers has shown whatever they hold.
  const bool has_asked_peers = now - resume_time_ > kPauseThreshold && newest_segment != 0;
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
  const bool is_registered = now - publisher_client_.get_registration_time() < kStaleTimeout;
  const bool has_peer = monitor_.has_contacts() || is_registered;
  const HeartbeatReply* active_publisher_reply = publisher_client_.get_active_publisher_reply(now);
  if (active_publisher_reply != nullptr)
    had_active_publisher_input_ = active_publisher_reply->activity != PublisherActivity::kIdle;
  // In a pause of the input, a standby takes over only when the input returns.
  if (active_publisher_reply != nullptr || (!is_stream_running && has_peer) ||
      (is_registered && !had_active_publisher_input_))
    contact_time_ = now;
  // What it holds stays available when the only publisher fails.
  const bool is_exhausted = is_cut_off(now) && is_stream_running && store_.get_stored_count() == 0;
  is_accepting_ = now - current_time_ < kStaleTimeout && revocations_.is_current() && !is_exhausted;
}

bool Seeder::is_cut_off(TimePoint now) const { return now - contact_time_ > kRegistrationTimeout; }

void Seeder::update_content(TimePoint now) {
  const bool is_draining = drain_end_time_ != kNever;
  const std::optional<Duration> offset = get_clock_offset(now, position_.epoch);
  const SegmentNumber clock_epoch = offset ? position_.epoch : 0;
  const HeartbeatReply* active_publisher_reply = publisher_client_.get_active_publisher_reply(now);
  const RevocationLog& log = revocations_.get_log();
  denials_ = {log.get_token_ids(), log.get_token_count(), viewer_counter_.get_excess_viewers()};
  const CorruptionFlags corruption_flags =
      active_publisher_reply != nullptr ? active_publisher_reply->corruption_flags : CorruptionFlags{};
  if (now < clock_expiry_time_ && content_->corruption_flags == corruption_flags && content_->denials == denials_ &&
      content_->clock_epoch == clock_epoch && content_->window.shares_all_entries(store_.get_window()) &&
      content_->members == members_.get_members() && content_->is_accepting == is_accepting_ &&
      content_->is_draining == is_draining && content_->uplink_fraction == prober_.get_rate_fraction() &&
      content_->may_drop_packets == prober_.has_recent_loss(now)) {
    return;
  }
  clock_expiry_time_ = now + kClockLifetime;
  const Duration drift = scale_duration(kClockLifetime + kUpdateInterval, StreamClockBound::kMaxDrift);
  const bool has_open_stream = position_.newest_commit && !position_.newest_commit->flags.is_end_of_stream;
  content_ = std::make_shared<const ServerContent>(ServerContent{.window = store_.get_window(),
                                                                 .members = members_.get_members(),
                                                                 .clock_epoch = clock_epoch,
                                                                 .clock_offset = offset.value_or(Duration{}) + drift,
                                                                 .is_accepting = is_accepting_,
                                                                 .is_draining = is_draining,
                                                                 .uplink_fraction = prober_.get_rate_fraction(),
                                                                 .may_drop_packets = prober_.has_recent_loss(now),
                                                                 .corruption_flags = corruption_flags,
                                                                 .denials = denials_,
                                                                 .has_open_stream = has_open_stream});
  server_.set_content(now, content_);
}

Endpoint Seeder::get_own_endpoint() const {
  return monitor_.get_own_endpoint().value_or(publisher_client_.get_member_endpoint());
}

void Seeder::finish_drain(TimePoint now) {
  if (now < drain_end_time_ || is_finished_) return;
  is_finished_ = true;
  publisher_client_.report_leaving(now);
  output_.emit_event(FinishedEvent{});
}

std::optional<Duration> Seeder::get_clock_offset(TimePoint now, SegmentNumber epoch) const {
  return clock_.select_offset(now, epoch, publisher_client_.get_clock(), fetcher_.get_clock());
}

}  // namespace braidcast
