#include "seeder/seeder.h"

#include <algorithm>

#include "common/assert.h"
#include "serve/access_responder.h"

namespace braidcast {
namespace {

// Viewers need a few round trips to replace a sender, and finish the segments that they have requested.
constexpr Duration kDrainDuration = 2s;

SeederConfig add_pool_tag(SeederConfig config) {
  std::vector<std::string> addresses;
  std::ranges::transform(config.publishers.empty() ? config.peers : config.publishers, std::back_inserter(addresses),
                         format_endpoint);
  if (config.pool_tag == 0) config.pool_tag = compute_pool_tag(addresses);
  return config;
}

}  // namespace

Seeder::Seeder(const SeederConfig& config, NodeOutput& output)
    : output_(output),
      config_(add_pool_tag(config)),
      control_key_(derive_control_key(config.key)),
      server_({.key = config.key,
               .entropy = derive_secret(config.entropy, "server"),
               .upload_cap = config.upload_cap,
               .unix_time_offset = config.unix_time_offset,
               .process_id = derive_random_seed(config.entropy, "process ID"),
               .session_sink = config.session_sink},
              output),
      prober_(control_key_, config.upload_cap, config.entropy, server_.get_output()),
      revocations_(config.key, config.upload_cap, config.revocation_storage, config.entropy,
                   std::bind_front(&Server::send_message, &server_)),
      catalog_exchange_({config.key, config.entropy, config_.pool_tag, config.signature_cache}, server_) {
  if (!config.publishers.empty()) add_replica(config.key, config.publishers);
}

SeederStatistics Seeder::get_statistics() const {
  std::vector<ReplicaStatistics> streams;
  for (const auto& replica : replicas_.get_replicas()) streams.push_back(get_stream_statistics(*replica));
  SeederStatistics statistics{describe_host(streams)};
  statistics.streams = std::move(streams);
  statistics.is_draining = drain_end_time_ != kNever;
  statistics.key_fingerprint = compute_key_fingerprint(config_.key.publisher_public_key);
  statistics.revoked_token_count = revocations_.get_log().get_token_count();
  statistics.server = sum_statistics_();
  for (const auto& [number, stream] : catalog_exchange_.get_catalog().get_streams()) {
    if (stream.admission.is_refused()) statistics.refused_streams.push_back(stream.certificate.name);
  }
  if (default_admission_.is_refused()) statistics.refused_streams.emplace_back();
  return statistics;
}

void Seeder::set_advertised_endpoint(const Endpoint& endpoint) {
  config_.advertised_endpoint = endpoint;
  for (const auto& replica : replicas_.get_replicas())
    replica->get_publisher_client().set_advertised_endpoint(endpoint);
}

void Seeder::set_publishers(TimePoint now, const std::vector<Endpoint>& publishers) {
  if (config_.publishers.empty()) return;
  config_.publishers = publishers;
  Replica* replica = replicas_.find_replica(kDefaultStream);
  if (replica == nullptr) return;
  replica->get_publisher_client().set_publishers(now, publishers);
  replicas_.update_timeout(*replica);
}

void Seeder::set_upload_cap(TimePoint now, DataRate upload_cap) {
  config_.upload_cap = upload_cap;
  server_.set_upload_cap(now, upload_cap);
  prober_.set_upload_cap(upload_cap);
  revocations_.set_upload_cap(upload_cap);
  update_upload_rates();
  publish_host_state(now);
}

void Seeder::receive_datagram(TimePoint now, const Datagram& datagram) {
  const std::optional<StreamNumber> stream = peek_stream(datagram.payload);
  if (!stream) return;
  advance_time(now);
  const auto type = static_cast<MessageType>(datagram.payload[0]);
  if (type == MessageType::kRequest || type == MessageType::kHello) return server_.receive_datagram(now, datagram);
  if (has_message_type(datagram.payload, ControlType::kEpochReport)) server_.receive_datagram(now, datagram);
  if (type == MessageType::kCorruptionReport) {
    if (const auto report = server_.accept_corruption_report(now, datagram))
      forward_corruption_report(now, *stream, *report);
  } else if (has_message_type(datagram.payload, ControlType::kCatalog) ||
             has_message_type(datagram.payload, ControlType::kLeaseRequest)) {
    catalog_exchange_.receive_datagram(now, datagram);
    apply_catalog(now);
  } else if (Replica* replica = replicas_.find_replica(*stream);
             replica != nullptr && replica->receive_datagram(now, datagram)) {
    apply_changes(now, *replica);
    if (type != MessageType::kMedia) return;
    unchecked_size_limit_ -= DataSize{std::ssize(datagram.payload)};
    if (unchecked_size_limit_ < DataSize{}) admit_streams(now);
  } else if (*stream == kDefaultStream) {
    receive_host_message(now, datagram);
  }
}

void Seeder::receive_host_message(TimePoint now, const Datagram& datagram) {
  if (const auto probe = authenticate_control_message<UplinkProbe>(datagram.payload, control_key_)) {
    prober_.receive_probe(now, datagram, *probe);
    update_upload_rates();
    publish_host_state(now);
  } else if (const auto report = authenticate_control_message<ViewerReport>(datagram.payload, control_key_)) {
    viewer_counter_.receive_report(now, datagram.source, *report);
  } else if (has_message_type(datagram.payload, ControlType::kAccessQuery)) {
    receive_access_query(now, datagram);
  } else if (has_message_type(datagram.payload, ControlType::kSurveyQuery)) {
    receive_survey_query(now, datagram);
  } else if (revocations_.receive_datagram(now, datagram) && revocations_.is_current()) {
    for (const auto& replica : replicas_.get_replicas()) {
      if (replica->get_content()->is_accepting) continue;
      replica->mark_changed();
      apply_changes(now, *replica);
    }
  }
}

void Seeder::receive_access_query(TimePoint now, const Datagram& datagram) {
  if (!revocations_.is_current() || !server_.get_output().can_queue_handshake_reply()) return;
  MessageBuffer buffer;
  const Duration unix_time = now.time_since_epoch() + server_.get_unix_time_offset();
  const ByteView answer = answer_access_query(datagram.payload, config_.key, revocations_.get_log(), unix_time, buffer);
  if (!answer.empty()) server_.get_output().send_handshake_reply(now, datagram.source, answer);
}

void Seeder::forward_corruption_report(TimePoint now, StreamNumber stream, const ForwardedReport& report) {
  advance_time(now);
  Replica* replica = replicas_.find_replica(stream);
  if (replica == nullptr) return;
  replica->get_publisher_client().forward_corruption_report(now, report);
  replicas_.update_timeout(*replica);
}

void Seeder::process_timeouts(TimePoint now) {
  advance_time(now);
  if (now >= next_update_time_) {
    next_update_time_ = now + kSeederUpdateInterval;
    revocations_.send_due_messages(now, *neighbors_, list_revocation_sources(now));
    viewer_counter_.count_viewers(now);
    update_catalog(now);
    publish_host_state(now);
    finish_drain(now);
  }
  if (now >= prober_.get_next_timeout()) {
    // In a restoration most members have failed, and the trains that they lose would pause the copies.
    const std::vector<MemberRecord> restoration_peers = replicas_.list_restoration_peers();
    prober_.send_train(now, restoration_peers.empty() ? *neighbors_ : restoration_peers, own_endpoint_,
                       server_.get_replication_backlog(now) != ReplicationBacklog::kNone);
  }
  while (Replica* replica = replicas_.find_due_replica(now)) {
    replica->process_timeouts(now);
    apply_changes(now, *replica);
  }
  server_.process_timeouts(now);
}

TimePoint Seeder::get_next_timeout() const {
  return std::min(
      {next_update_time_, server_.get_next_timeout(), replicas_.get_next_timeout(), prober_.get_next_timeout()});
}

void Seeder::begin_shutdown(TimePoint now) {
  if (drain_end_time_ != kNever) return;
  advance_time(now);
  drain_end_time_ = now + kDrainDuration;
  publish_host_state(now);
  for (const auto& replica : replicas_.get_replicas()) {
    replica->begin_drain(now);
    replicas_.update_timeout(*replica);
  }
}

void Seeder::advance_time(TimePoint now) {
  BRAIDCAST_ASSERT(now >= now_);
  if (now - std::exchange(now_, now) < kSeederPauseThreshold) return;
  contact_start_time_ = kNever;
  catalog_exchange_.set_current(false);
  publish_host_state(now);
  if (replicas_.find_replica(kDefaultStream) == nullptr) {
    for (ContentSink* sink : sinks_) sink->remove_stream(now, kDefaultStream);
  }
  for (const auto& replica : replicas_.get_replicas()) {
    replica->restart_catch_up(now);
    publish_content(now, *replica);
  }
}

void Seeder::update_upload_rates() {
  for (const auto& replica : replicas_.get_replicas())
    replica->set_upload_rate(prober_.get_rate(), replicas_.get_replicas().size());
}

const Replica* Seeder::find_registered_replica(TimePoint now) const {
  const auto replicas = replicas_.get_replicas();
  const auto replica = std::ranges::find_if(replicas, [&](const auto& each) { return each->is_registered(now); });
  return replica == replicas.end() ? nullptr : replica->get();
}

void Seeder::update_neighbors(TimePoint now) {
  const Replica* replica = find_registered_replica(now);
  // Without any publisher, a replica still learns of members from its peers.
  if (replica == nullptr) replica = replicas_.get_replicas().front().get();
  if (replica->get_members()->empty()) return;
  if (neighbors_ != replica->get_members()) neighbors_ = replica->get_members();
  own_endpoint_ = replica->get_own_endpoint();
}

std::vector<Endpoint> Seeder::list_revocation_sources(TimePoint now) const {
  std::vector<Endpoint> sources;
  if (find_registered_replica(now) == nullptr) sources = catalog_exchange_.list_contacts();
  // Only heartbeats go to a silent publisher, because they back off. A large pool's queries would keep its queue full.
  Replica* replica = replicas_.find_replica(kDefaultStream);
  for (const Endpoint& publisher : config_.publishers) {
    if (replica == nullptr || !replica->get_publisher_client().is_publisher_silent(now, publisher))
      sources.push_back(publisher);
  }
  sources.insert(sources.end(), config_.peers.begin(), config_.peers.end());
  return sources;
}

void Seeder::apply_changes(TimePoint now, Replica& replica) {
  if (replica.has_changes()) {
    replica.update_replication(now);
    update_neighbors(now);
    if (!revocations_.is_current()) revocations_.advance_catch_up(now, *neighbors_, list_revocation_sources(now));
    replica.update_admission_state(now, revocations_.is_current());
    publish_content(now, replica);
  }
  replicas_.update_timeout(replica);
}

void Seeder::publish_content(TimePoint now, Replica& replica) {
  if (!replica.update_content(now)) return;
  for (ContentSink* sink : sinks_) sink->set_content(now, replica.get_content());
}

void Seeder::publish_host_state(TimePoint now) {
  const RevocationLog& log = revocations_.get_log();
  const HostState state{.is_draining = drain_end_time_ != kNever,
                        .uplink_fraction = prober_.get_rate_fraction(),
                        .may_drop_packets = prober_.has_recent_loss(now),
                        .denials = {log.get_token_ids(), log.get_summary().count, viewer_counter_.get_excess_viewers()},
                        .site = config_.site,
                        .pool_tag = config_.pool_tag,
                        .neighbors = neighbors_,
                        .replica_rate = replica_rate_,
                        .has_catalog = catalog_exchange_.is_current() || now >= first_contact_timeout_.value_or(kNever),
                        .final_commits = final_commits_};
  if (state == server_.get_host_state()) return;
  for (ContentSink* sink : sinks_) sink->set_host_state(now, state);
}

void Seeder::finish_drain(TimePoint now) {
  if (now < drain_end_time_ || is_finished_) return;
  is_finished_ = true;
  for (const auto& replica : replicas_.get_replicas()) {
    replica->get_publisher_client().report_leaving(now);
    replicas_.update_timeout(*replica);
  }
  output_.emit_event(FinishedEvent{});
}

}  // namespace braidcast
