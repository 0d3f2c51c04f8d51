#include "seeder/seeder.h"

#include <algorithm>

#include "common/assert.h"

namespace braidcast {
namespace {

// Viewers need a few round trips to replace a sender, and finish the segments that they have requested.
constexpr Duration kDrainDuration = 2s;

SeederConfig add_pool_tag(SeederConfig config) {
  std::vector<std::string> addresses;
  std::ranges::transform(config.publishers, std::back_inserter(addresses), format_endpoint);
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
               .process_id = derive_random_seed(config.entropy, "process ID")},
              output),
      prober_(control_key_, config.upload_cap, config.entropy, server_.get_output()),
      revocations_(config.key, config.upload_cap, config.revocation_storage, config.entropy,
                   std::bind_front(&Server::send_message, &server_)),
      default_replica_(replicas_.add_replica(
          std::make_unique<Replica>(ReplicaConfig{.key = config.key,
                                                  .entropy = config.entropy,
                                                  .publishers = config.publishers,
                                                  .advertised_endpoint = config.advertised_endpoint,
                                                  .upload_cap = config.upload_cap,
                                                  .signature_cache = config.signature_cache,
                                                  .final_commit_storage = config.final_commit_storage,
                                                  .site = config.site,
                                                  .pool_tag = config_.pool_tag},
                                    server_, prober_, capped_output_))) {}

SeederStatistics Seeder::get_statistics() const {
  SeederStatistics statistics{default_replica_.get_statistics(now_)};
  statistics.is_draining = drain_end_time_ != kNever;
  statistics.key_fingerprint = compute_key_fingerprint(config_.key.publisher_public_key);
  statistics.revoked_token_count = server_.get_host_state().denials.revoked_token_count;
  statistics.server = server_.get_statistics();
  return statistics;
}

void Seeder::set_advertised_endpoint(const Endpoint& endpoint) {
  config_.advertised_endpoint = endpoint;
  for (const auto& replica : replicas_.get_replicas())
    replica->get_publisher_client().set_advertised_endpoint(endpoint);
}

void Seeder::set_publishers(TimePoint now, const std::vector<Endpoint>& publishers) {
  config_.publishers = publishers;
  default_replica_.get_publisher_client().set_publishers(now, publishers);
  replicas_.update_timeout(default_replica_);
}

void Seeder::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (datagram.payload.empty()) return;
  advance_time(now);
  const auto type = static_cast<MessageType>(datagram.payload[0]);
  if (type == MessageType::kRequest || type == MessageType::kHello) return server_.receive_datagram(now, datagram);
  if (type == MessageType::kCorruptionReport) {
    if (const auto report = server_.accept_corruption_report(now, datagram)) forward_corruption_report(now, *report);
  } else if (default_replica_.receive_datagram(now, datagram)) {
    apply_changes(now, default_replica_);
  } else {
    receive_host_message(now, datagram);
  }
}

void Seeder::receive_host_message(TimePoint now, const Datagram& datagram) {
  if (const auto probe = authenticate_control_message<UplinkProbe>(datagram.payload, control_key_)) {
    prober_.receive_probe(now, datagram, *probe);
    for (const auto& replica : replicas_.get_replicas()) replica->set_upload_rate(prober_.get_rate());
    publish_content(now, default_replica_);
  } else if (const auto report = authenticate_control_message<ViewerReport>(datagram.payload, control_key_)) {
    viewer_counter_.receive_report(now, datagram.source, *report);
  } else if (revocations_.receive_datagram(now, datagram) && revocations_.is_current()) {
    for (const auto& replica : replicas_.get_replicas()) {
      if (replica->get_content()->is_accepting) continue;
      replica->mark_changed();
      apply_changes(now, *replica);
    }
  }
}

void Seeder::forward_corruption_report(TimePoint now, const ForwardedReport& report) {
  advance_time(now);
  default_replica_.get_publisher_client().forward_corruption_report(now, report);
  replicas_.update_timeout(default_replica_);
}

void Seeder::process_timeouts(TimePoint now) {
  advance_time(now);
  if (now >= next_update_time_) {
    next_update_time_ = now + kSeederUpdateInterval;
    revocations_.send_due_messages(now, default_replica_.get_members(), config_.publishers);
    viewer_counter_.count_viewers(now, default_replica_.get_content()->read_clock(now));
    finish_drain(now);
  }
  if (now >= prober_.get_next_timeout())
    prober_.send_train(now, default_replica_.get_members(), default_replica_.get_own_endpoint());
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
  for (const auto& replica : replicas_.get_replicas()) {
    replica->begin_drain(now);
    publish_content(now, *replica);
    replicas_.update_timeout(*replica);
  }
}

void Seeder::advance_time(TimePoint now) {
  BRAIDCAST_ASSERT(now >= now_);
  if (now - std::exchange(now_, now) < kSeederPauseThreshold) return;
  for (const auto& replica : replicas_.get_replicas()) {
    replica->restart_catch_up(now);
    publish_content(now, *replica);
  }
}

void Seeder::apply_changes(TimePoint now, Replica& replica) {
  if (replica.has_changes()) {
    replica.update_replication(now);
    if (!revocations_.is_current()) revocations_.advance_catch_up(now, replica.get_members(), config_.publishers);
    replica.update_admission_state(now, revocations_.is_current());
    publish_content(now, replica);
  }
  replicas_.update_timeout(replica);
}

void Seeder::publish_content(TimePoint now, Replica& replica) {
  if (!replica.update_content(now, publish_host_state(now))) return;
  for (ContentSink* sink : sinks_) sink->set_content(now, replica.get_content());
}

bool Seeder::publish_host_state(TimePoint now) {
  const RevocationLog& log = revocations_.get_log();
  const HostState state{.is_draining = drain_end_time_ != kNever,
                        .uplink_fraction = prober_.get_rate_fraction(),
                        .may_drop_packets = prober_.has_recent_loss(now),
                        .denials = {log.get_token_ids(), log.get_token_count(), viewer_counter_.get_excess_viewers()},
                        .site = config_.site,
                        .pool_tag = config_.pool_tag};
  if (state == server_.get_host_state()) return false;
  for (ContentSink* sink : sinks_) sink->set_host_state(now, state);
  return true;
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
