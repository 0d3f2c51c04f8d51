#include "cli/publish_session.h"

#include <cmath>

#include "protocol/media_digest.h"
#include "runtime/address/interface_addresses.h"
#include "runtime/monitoring/role_metrics.h"

namespace braidcast {
namespace {

constexpr Duration kReadinessPollInterval = 20ms;

// The key keeps seeders from recognizing a file that they know.
std::uint64_t compute_keyed_fingerprint(const MacKey& digest_key, const Input& file) {
  return std::max<std::uint64_t>(compute_mac(digest_key, file.get_file_fingerprint()), 1);
}

// The commit of another file would cause a useless read from the start.
ExpectedMedia expect_commit(const std::optional<Commit>& commit, const MacKey& digest_key, const Input& file) {
  if (!commit || commit->media_size == 0 || commit->file_fingerprint != compute_keyed_fingerprint(digest_key, file))
    return {};
  return {commit->media_size, [digest_key, digest = commit->digest](ByteView media) {
            return compute_segment_digest(digest_key, media) == digest;
          }};
}

PublisherConfig complete_config(PublisherConfig config, const Input& input, const Endpoint& local_endpoint) {
  // A seeder on loopback would tell the whole pool the loopback address.
  if (config.advertised_endpoint.port == 0 && is_wildcard_address(local_endpoint) &&
      std::ranges::any_of(config.seeders, is_loopback_address)) {
    if (const auto external = select_external_address(list_interface_addresses(), !local_endpoint.is_ipv4()))
      config.advertised_endpoint = {external->address, local_endpoint.port};
  }
  config.is_input_finite = input.get_kind() != InputKind::kNetwork;
  if (input.get_kind() == InputKind::kFile) {
    const MacKey key = derive_digest_key(derive_content_secret(config.key));
    config.file = {compute_keyed_fingerprint(key, input), input.get_file_size()};
  }
  config.entropy = generate_secret();
  config.unix_time_offset = read_unix_time_offset();
  return config;
}

Junction select_junction(InputBreak::Kind kind) {
  if (kind == InputBreak::Kind::kSilence) return Junction::kSameRun;
  return kind == InputBreak::Kind::kOverlap ? Junction::kNextByte : Junction::kBreak;
}

// The publisher dates commits by the arrival of heartbeats, which may wait in the socket through a pause.
NodeHostConfig enable_timestamps(NodeHostConfig config) {
  config.socket.uses_timestamps = true;
  return config;
}

void add_srt_metrics(const SrtStatistics& statistics, MonitorSnapshot& snapshot) {
  snapshot.add_metric("publisher_srt_received_packets_total", statistics.received_count, "SRT packets received");
  snapshot.add_metric("publisher_srt_lost_packets_total", statistics.lost_count, "SRT packets lost, before repair");
  snapshot.add_metric("publisher_srt_retransmitted_packets_total", statistics.retransmitted_count,
                      "SRT retransmissions received");
  snapshot.add_metric("publisher_srt_dropped_packets_total", statistics.dropped_count,
                      "SRT packets not repaired in time");
  snapshot.add_metric("publisher_srt_rtt_seconds", statistics.rtt ? to_seconds(*statistics.rtt) : std::nan(""),
                      "The round trip to the encoder");
}

}  // namespace

PublishSession::PublishSession(const RoleConfig& role, const PublisherConfig& config, const std::string& input_location,
                               const std::vector<std::string>& seeder_addresses)
    : process_(role, kBusyPollInterval),
      digest_key_(derive_digest_key(derive_content_secret(config.key))),
      input_(std::make_unique<Input>(input_location, read_clock, make_input_handler(), config.segment_duration)),
      publisher_(process_.get_loop(), enable_timestamps(process_.make_host_config()),
                 complete_config(config, *input_, role.host.socket.local_endpoint)),
      readiness_timer_(process_.get_loop(), [this] { update_reading(); }),
      seeder_resolver_(
          process_.get_loop(),
          {.addresses = seeder_addresses,
           .is_isolated = [this] { return get_publisher().get_statistics().live_seeder_count == 0; },
           .handle_endpoints = [this](const auto& seeders) { publisher_.get_node().set_seeders(seeders); }}) {
  log_server_socket(*publisher_.get_socket());
}

bool PublishSession::run_until_finished() {
  update_reading();
  return process_.run_until_finished([this] { publisher_.begin_shutdown(); }, [this] { return take_snapshot(); });
}

InputEventHandler PublishSession::make_input_handler() {
  return [this, count = restart_count_](InputEvent event) {
    process_.get_loop().post_task([this, count, event = std::move(event)] {
      if (count == restart_count_) handle_input_event(event);
    });
  };
}

void PublishSession::update_reading() {
  const Publisher& publisher = publisher_.get_node();
  if (input_->get_kind() == InputKind::kFile) {
    update_file_reading();
  } else if (publisher.is_ready()) {
    if (publisher.get_statistics().is_on_standby) input_->drain_backlog();
    return input_->set_reading(true);
  }
  readiness_timer_.set_deadline(read_clock() + kReadinessPollInterval);
}

void PublishSession::update_file_reading() {
  const ReadRequest request = publisher_.get_node().get_read_request(read_clock());
  if (request.seek_offset) {
    ++restart_count_;
    input_duration_ = {};
    input_ = std::make_unique<Input>(*input_, *request.seek_offset, read_clock, make_input_handler(),
                                     expect_commit(request.seek_commit, digest_key_, *input_));
    publisher_.get_node().restart_input();
    return update_file_reading();
  }
  input_->read_unpaced(input_duration_ + request.unpaced_duration);
  input_->set_reading(!request.is_paused);
}

void PublishSession::handle_input_event(const InputEvent& event) {
  if (const auto* chunk = std::get_if<MediaChunk>(&event)) {
    // Only a pipe passes on filler without media, and must still yield to a standby.
    const bool is_filler = input_->get_kind() == InputKind::kPipe && !media_detector_.read_packets(chunk->media);
    publisher_.call_node([&](TimePoint now) {
      if (is_filler) return publisher_.get_node().append_filler(now, chunk->ingest_time, chunk->media);
      publisher_.get_node().append_media(now, chunk->ingest_time, chunk->media);
    });
  } else if (const auto* end = std::get_if<SegmentEnd>(&event)) {
    publisher_.call_node([&](TimePoint now) {
      publisher_.get_node().finish_segment(now, end->flags, end->duration, end->end_timestamp);
    });
    input_duration_ += end->duration;
    if (input_->get_kind() == InputKind::kFile) update_file_reading();
  } else if (const auto* gap = std::get_if<InputBreak>(&event)) {
    ++break_count_;
    missing_duration_ += gap->duration;
    publisher_.call_node([&](TimePoint now) {
      publisher_.get_node().add_input_gap(now, {gap->duration, gap->min_duration, gap->max_duration},
                                          select_junction(gap->kind));
    });
  } else if (const auto* transport = std::get_if<InputTransport>(&event)) {
    is_input_verified_ = transport->is_verified;
    publisher_.get_node().set_input_transport(transport->is_verified, transport->delay, transport->flow,
                                              transport->is_remuxed);
  } else if (const auto* datagram = std::get_if<InputDatagram>(&event)) {
    publisher_.get_node().record_datagram(datagram->arrival_time, datagram->digest);
  } else if (std::holds_alternative<InputLoss>(event)) {
    publisher_.call_node([&](TimePoint now) { publisher_.get_node().add_input_loss(now); });
  } else if (const auto* hold = std::get_if<InputHold>(&event)) {
    publisher_.get_node().record_held_input(read_clock(), hold->arrival_time);
  } else if (const auto* log = std::get_if<LogEvent>(&event)) {
    process_.handle_common_event(*log);
  } else if (const auto* finished = std::get_if<FinishedEvent>(&event)) {
    process_.finish_run(finished->error);
  }
}

MonitorSnapshot PublishSession::take_snapshot() {
  const PublisherStatistics statistics = publisher_.get_node().get_statistics();
  MonitorSnapshot snapshot = make_publisher_snapshot(statistics, publisher_.get_socket_statistics());
  snapshot.add_metric("publisher_input_unverified", !is_input_verified_,
                      "1 if the input is plain UDP, on which some faults cannot be detected");
  snapshot.add_metric("publisher_input_breaks_total", break_count_,
                      "Points of the input at which media may be missing");
  snapshot.add_metric("publisher_input_missing_seconds_total", to_seconds(missing_duration_),
                      "The estimated media that is missing there");
  if (const std::optional<SrtStatistics> srt = input_->get_srt_statistics()) add_srt_metrics(*srt, snapshot);
  for (const std::string& problem : {input_->get_problem(), statistics.feed_problem}) {
    if (problem.empty()) continue;
    snapshot.health_problem += (snapshot.health_problem.empty() ? "" : "; ") + problem;
  }
  return snapshot;
}

}  // namespace braidcast
