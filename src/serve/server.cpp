#include "serve/server.h"

#include "common/error.h"
#include "protocol/receive_queue.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

// The client has repeated an older Hello or Request during a stall, so a reply would only be more work.
constexpr Duration kMaxAnsweredAge = 500ms;
constexpr DataSize kResetCost{30'000};  // As media of the same CPU time.

// More than the interval of a viewer's polls.
constexpr Duration kStallGracePeriod = 1s;

// Bounds the work that one connection causes the seeder's main thread.
constexpr Duration kMinCorruptionReportInterval = 200ms;

// Each token in the statistics is a time series, so it must be a rare one.
constexpr int kMinBusyTokenShareCount = 8;

// A fall of the link's measured rate to below this ratio explains the loss so far.
constexpr double kSignificantRateRatio = 0.9;

// Smaller changes of the wall clock's offset are noise of its reading.
constexpr Duration kMinClockStep = 100ms;

// Fewer viewers cause too few wakeups for batches to be worth a delay of replication.
constexpr int kMinBatchedViewerCount = 100;
constexpr std::size_t kPrefetchBatchSize = 64;

// After an outage or a pause of the encoder, a viewer reports more skips than were due since its previous request.
std::uint64_t count_recent_skips(const ReportedCounts& increase, Duration request_interval,
                                 const SegmentWindow& window) {
  const Commit* commit = window.get_newest_commit();
  const std::int64_t due_count =
      commit == nullptr ? 0
                        : std::max(request_interval, 0us) / std::max<Duration>(commit->descriptor.target_duration, 1ms);
  return std::min<std::uint64_t>(increase.skipped_count, due_count + 1);
}

}  // namespace

Server::Server(const ServerConfig& config, NodeOutput& output)
    : event_output_(output),
      process_id_(config.process_id),
      upload_cap_(config.upload_cap),
      upload_budget_{config.upload_cap, config.upload_cap},
      authenticator_(config),
      viewer_reporter_(config.key, config.unix_time_offset),
      session_recorder_(config.session_sink),
      member_sampler_(derive_random_seed(config.entropy, "server member sample")),
      ledger_(config.accepts_viewers),
      output_(output),
      scheduler_(connections_, streams_, shedding_order_, output_, statistics_) {
  if (upload_cap_ < kMinUploadRate) {
    throw UserError("the upload cap is {} Mbit/s; expected at least {} Mbit/s", upload_cap_.to_mbps(),
                    kMinUploadRate.to_mbps());
  }
  streams_.add_stream(config.key.stream);
  update_limits(kDistantPast);
}

void Server::set_host_state(TimePoint now, const HostState& state) {
  const HostState previous = std::exchange(host_state_, state);
  if (state.uplink_fraction < previous.uplink_fraction * kSignificantRateRatio) estimator_.restart_estimate(now);
  estimator_.set_loss_verified(state.may_drop_packets);
  if (state.denials != previous.denials) close_denied_connections(now);
  if (state.is_draining && !previous.is_draining) scheduler_.request_all_statuses(now);
  update_limits(now);
}

void Server::set_content(TimePoint now, std::shared_ptr<const ServerContent> content) {
  scheduler_.set_content(now, std::move(content));
  update_limits(now);
}

void Server::remove_stream(TimePoint now, StreamNumber stream) {
  const std::optional<StreamIndex> stream_index = streams_.find_index(stream);
  if (!stream_index) return;
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    if (connections_[index].id != 0 && connections_[index].stream_index == *stream_index) close_connection(now, index);
  }
  scheduler_.remove_stream(*stream_index);
}

void Server::set_upload_cap(TimePoint now, DataRate upload_cap) {
  if (std::exchange(upload_cap_, upload_cap) == upload_cap) return;
  estimator_.restart_estimate(now);
  update_limits(now);
  scheduler_.request_all_statuses(now);
}

void Server::set_upload_budget(TimePoint now, const UploadBudget& budget) {
  if (budget.send_rate > upload_budget_.send_rate) scheduler_.resume_bursts(now);
  upload_budget_ = budget;
  update_estimates(now);  // A thread that viewers avoid gets no datagram that would do so.
  update_limits(now);
}

void Server::set_unix_time_offset(TimePoint now, Duration offset) {
  const Duration step = offset - authenticator_.get_unix_time_offset();
  if (abs(step) < kMinClockStep) return;
  authenticator_.set_unix_time_offset(offset);
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    Connection& connection = connections_[index];
    if (connection.id == 0 || connection.is_shed || connection.end_time == kNever) continue;
    connection.end_time -= step;
    scheduler_.schedule_connection(now, index);
  }
}

void Server::prefetch_connections(std::span<const Datagram> datagrams) const {
  absl::InlinedVector<ConnectionId, kPrefetchBatchSize> ids;
  for (const Datagram& datagram : datagrams) {
    if (!has_message_type(datagram.payload, MessageType::kRequest) || datagram.payload.size() < kMessageHeaderSize)
      continue;
    WireReader reader(datagram.payload.subspan(kMessageHeaderSize));
    connection_indexes_.prefetch(ids.emplace_back(reader.read_u64()));
  }
  absl::InlinedVector<IndexedHeap::Entry, kPrefetchBatchSize> entries;
  for (const ConnectionId id : ids) {
    if (const auto entry = connection_indexes_.find(id); entry != connection_indexes_.end())
      entries.push_back({.index = entry->second});
  }
  scheduler_.prefetch_connections(entries);
}

TimePoint Server::get_next_exact_timeout() const {
  return statistics_.viewer_count < kMinBatchedViewerCount ? kDistantPast : scheduler_.get_next_exact_timeout();
}

void Server::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (datagram.payload.empty()) return;
  detect_stall(now);
  update_estimates(now);
  const auto type = static_cast<MessageType>(datagram.payload[0]);
  if (type == MessageType::kRequest) receive_request(now, datagram);
  if (type == MessageType::kHello) receive_hello(now, datagram);
  if (has_message_type(datagram.payload, ControlType::kEpochReport)) send_final_commit(now, datagram);
}

std::optional<ForwardedReport> Server::accept_corruption_report(TimePoint now, const Datagram& datagram) {
  const auto report = decode_message<CorruptionReport>(datagram.payload);
  const auto entry = report ? connection_indexes_.find(report->connection_id) : connection_indexes_.end();
  if (!report || entry == connection_indexes_.end()) return std::nullopt;
  Connection& connection = connections_[entry->second];
  if (connection.role != Claims::Role::kViewer || connection.endpoint != datagram.source ||
      report->sequence <= connection.corruption_report_sequence ||
      now - connection.corruption_report_time < kMinCorruptionReportInterval ||
      !verify_mac(datagram.payload, connection.key)) {
    return std::nullopt;
  }
  connection.corruption_report_sequence = report->sequence;
  connection.corruption_report_time = now;
  return ForwardedReport{report->seeder, compute_reporter_tag(datagram.source), get_load(now).utilization};
}

void Server::process_timeouts(TimePoint now) {
  detect_stall(now);
  scheduler_.prefetch_elapsed_timers(now);
  while (const auto index = scheduler_.find_elapsed_timer(now)) {
    if (const Connection& connection = connections_[*index]; connection.get_expiry_time() <= now) {
      statistics_.timed_out_viewer_count +=
          connection.role == Claims::Role::kViewer && connection.end_time > now ? 1 : 0;
      expired_connections_.add_connection(connection, streams_[connection.stream_index].content->get_stream_name());
      close_connection(now, *index);
    } else {
      scheduler_.schedule_connection(now, *index);
    }
  }
  if (host_state_.neighbors) viewer_reporter_.send_due_reports(now, connections_, *host_state_.neighbors, output_);
  session_recorder_.write_due_records(now);
  scheduler_.set_load(get_load(now));
  cpu_.add_delay(scheduler_.get_cpu_backlog_duration(now));
  scheduler_.send_due_messages(now);
}

void Server::renew_connections(TimePoint now) {
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    if (connections_[index].id == 0) continue;
    connections_[index].idle_start_time = now;
    connections_[index].needs_status = true;
    scheduler_.schedule_connection(now, index);
  }
}

void Server::resume_connection(TimePoint now, ConnectionId id) {
  const auto entry = connection_indexes_.find(id);
  if (entry == connection_indexes_.end()) return;
  connections_[entry->second].is_blocked = false;
  connections_[entry->second].jobs.restart_waiting_times(now);
  scheduler_.schedule_connection(now, entry->second);
}

ServerStatistics Server::get_statistics() const {
  ServerStatistics statistics = statistics_;
  statistics.committed_rate = ledger_.get_committed_rate();
  statistics.usable_capacity = ledger_.get_capacity();
  statistics.cpu_utilization = cpu_.get_thread_utilization();
  statistics.core_utilization = cpu_.get_utilization();
  statistics.reported_counts = streams_.list_reported_counts();
  statistics.unreserved_rate = ledger_.get_available_rate(Claims::Role::kViewer, false);
  if (can_open_connection({}) && streams_.has_accepting_stream() && !host_state_.is_draining)
    statistics.available_rate = statistics.unreserved_rate;
  if (const auto index = shedding_order_.find_first_connection()) {
    const std::uint64_t token_id = connections_[*index].session.token_id;
    const int share_count = shedding_order_.get_usage(token_id).share_count;
    if (share_count >= kMinBusyTokenShareCount) statistics.busiest_token = {share_count, token_id};
  }
  statistics.excess_loss = estimator_.get_reported_loss();
  statistics.has_probe_loss = host_state_.may_drop_packets;
  statistics.sent_size = output_.get_sent_size();
  return statistics;
}

void Server::receive_request(TimePoint now, const Datagram& datagram) {
  if (now - datagram.arrival_time > kMaxRequestAge && ledger_.is_cpu_bound()) return;
  const auto request = decode_message<Request>(datagram.payload);
  if (!request) return;
  const TimePoint arrival_time = std::min(datagram.arrival_time, now);
  cpu_.add_delay(now - arrival_time);
  scheduler_.set_receive_delay(now - arrival_time);
  std::optional<std::uint32_t> index;
  if (const auto entry = connection_indexes_.find(request->connection_id); entry == connection_indexes_.end()) {
    index = open_connection(now, datagram, *request);
  } else {
    const Connection& connection = connections_[entry->second];
    MessageKey key = connection.key;
    if (request->rebinding && request->sequence > connection.requests.get_highest())
      key.stream = peek_stream(datagram.payload).value_or(kDefaultStream);
    if (!connection.requests.is_new(request->sequence) || !verify_mac(datagram.payload, key)) return;
    // After a pause, the socket holds old requests of clients that have left. They must not renew their grants.
    if (connection.get_expiry_time() > now) index = entry->second;
  }
  if (!index) {
    if (request->is_closing) {
      if (auto record = expired_connections_.count_report(datagram.payload, *request, statistics_))
        session_recorder_.add_late_record(now.time_since_epoch() + get_unix_time_offset(), std::move(*record));
      return;
    }
    if (now - arrival_time > kMaxAnsweredAge) return;
    const StreamNumber stream = peek_stream(datagram.payload).value_or(kDefaultStream);
    if (now - arrival_time > kMinBacklog && reset_filter_.has_welcome_after(arrival_time, datagram.source, stream))
      return;
    reset_filter_.record_welcome(now, datagram.source, stream);
    MessageBuffer buffer;
    cpu_.add_setup_work(kResetCost);
    const Reset reset{request->connection_id, cpu_.has_recent_delay() || now - arrival_time > kMinBacklog, stream};
    output_.send_unauthenticated_reply(now, datagram.source, encode_message(reset, buffer));
    return;
  }

  Connection& connection = connections_[*index];
  if (datagram.source != connection.endpoint && !migrate_connection(now, datagram.source, *request, connection)) return;
  if (request->rebinding && request->sequence > connection.requests.get_highest() &&
      !rebind_connection(now, datagram, *request->rebinding, *index))
    return;
  ++statistics_.request_count;
  connection.count_message(now);
  connection.requests.add_sequence(request->sequence);
  if (request->sequence == connection.requests.get_highest()) {
    if (arrival_time - connection.request_time > kMaxViewerRequestGap)
      connection.activity_start_offset = std::chrono::floor<std::chrono::milliseconds>(now - connection.open_time);
    connection.request_time = arrival_time;
    apply_newest_request(now, *request, *index);
    if (request->is_closing) return close_connection(now, *index);
    authenticate_session(now, connection.endpoint, {connection.session.token_id, /*has_connection=*/true});
  }
  for (const JobId id : request->canceled_jobs) connection.jobs.cancel_job(id);
  // A seeder without a committed rate is served with what viewers leave, so that a full server still replicates.
  if (connection.grant.burst_rate > DataRate{}) {
    for (const Job& job : request->jobs) connection.jobs.add_job(arrival_time, job, request->timing);
  }
  scheduler_.schedule_connection(now, *index);
}

std::optional<std::uint32_t> Server::open_connection(TimePoint now, const Datagram& datagram, const Request& request) {
  if (!request.opening || request.sequence == 0) return std::nullopt;
  const Claims& claims = request.opening->claims;
  const std::optional<StreamIndex> stream_index =
      streams_.find_index(peek_stream(datagram.payload).value_or(kDefaultStream));
  if (!stream_index) return std::nullopt;
  const ServerContent& content = *streams_[*stream_index].content;
  if (!can_open_connection(claims) && !(is_accepting(content) && can_displace(claims))) return std::nullopt;
  if (host_state_.denials.find_reason(claims, content.get_stream_name())) return std::nullopt;
  const auto key =
      authenticator_.verify_opening(now, datagram, request.connection_id, *request.opening, *find_stream_key(datagram));
  if (!key) return std::nullopt;
  if (!can_open_connection(claims)) shed_connection(now);

  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<std::uint32_t>(connections_.size()));
    connections_.emplace_back();
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  Connection& connection = connections_[index];
  BRAIDCAST_ASSERT(connection.id == 0);
  connection.id = request.connection_id;
  connection.stream_index = *stream_index;
  connection.key = *key;
  connection.endpoint = datagram.source;
  connection.role = claims.role;
  connection.open_time = now;
  connection.session.start_time = std::min(datagram.arrival_time, now) - request.session_age;
  connection.viewer_start_time =
      std::min(datagram.arrival_time, now) - std::max(request.viewer_age, request.session_age);
  assign_claims(now, claims, index);
  connection_indexes_.emplace(request.connection_id, index);
  ++(claims.role == Claims::Role::kSeeder ? statistics_.seeder_count : statistics_.viewer_count);
  ++statistics_.opened_connection_count;
  opening_time_ = now;
  if (claims.role == Claims::Role::kViewer) first_viewer_time_ = std::min(first_viewer_time_, now);
  return index;
}

void Server::assign_claims(TimePoint now, const Claims& claims, std::uint32_t index) {
  Connection& connection = connections_[index];
  connection.viewer_limit = claims.viewer_limit;
  connection.viewer_id = claims.viewer_id;
  connection.issuer_id = claims.is_issued ? std::optional(claims.issuer_id) : std::nullopt;
  connection.end_time = authenticator_.get_expiry_time(claims);
  connection.session.token_id = claims.token_id;
  viewer_reporter_.add_connection(now, claims);
  if (claims.role == Claims::Role::kViewer)
    shedding_order_.add_connection(connection.session, index, claims.viewer_limit);
}

bool Server::rebind_connection(TimePoint now, const Datagram& datagram, const ConnectionRebinding& rebinding,
                               std::uint32_t index) {
  Connection& connection = connections_[index];
  const SeederKey* stream_key = find_stream_key(datagram);
  if (stream_key == nullptr || connection.role != Claims::Role::kViewer || connection.is_shed ||
      host_state_.denials.find_reason(rebinding.claims, stream_key->get_stream_name()) ||
      !authenticator_.verify_rebinding(now, connection.id, rebinding, *stream_key)) {
    close_connection(now, index);
    return false;
  }
  remove_from_shedding_order(index);
  // It is the latest viewer of another token, and has not used that so far.
  if (rebinding.claims.token_id != connection.session.token_id) {
    connection.viewer_start_time = now;
    connection.activity_start_offset = std::chrono::floor<std::chrono::milliseconds>(now - connection.open_time);
  }
  assign_claims(now, rebinding.claims, index);
  shedding_order_.add_usage(connection.session.token_id, connection.grant.committed_rate, connection.extra_share_count);

  connection.needs_status = true;
  connection.newest_sent_commit = connection.proven_segment = 0;
  if (stream_key->stream == connection.key.stream) return true;
  scheduler_.remove_connection(index);
  connection.jobs.discard_jobs();
  connection.key.stream = stream_key->stream;
  connection.stream_index = streams_.find_index(stream_key->stream).value();
  return true;
}

bool Server::migrate_connection(TimePoint now, const Endpoint& source, const Request& request, Connection& connection) {
  // A delayed request from the previous address must not move the connection back.
  if (request.sequence < connection.requests.get_highest()) return false;
  if (request.address_token &&
      authenticator_.verify_address_token(now, source, connection.id, *request.address_token)) {
    reserve_transport_overhead(now, connection, {});
    connection.endpoint = source;
    connection.is_blocked = false;
    connection.needs_status = true;
    return true;
  }
  // The request is not consumed: it may be a copy that a third party sent ahead of the original.
  MessageBuffer buffer;
  const Challenge challenge{authenticator_.create_address_token(now, source, connection.id)};
  output_.send_handshake_reply(now, source, encode_message(challenge, connection.key, buffer),
                               connection.session.token_id);
  return false;
}

void Server::apply_newest_request(TimePoint now, const Request& request, std::uint32_t index) {
  Connection& connection = connections_[index];
  const Duration request_interval = now - std::max(connection.idle_start_time, connection.open_time);
  connection.idle_start_time = now;
  connection.known_segment = request.known_segment;
  connection.needs_exact_timing = request.timing.has_value();
  connection.needs_status |= request.needs_status || request.opening.has_value();
  connection.jobs.set_pacing_rate(request.pacing_rate);
  connection.jobs.set_play_time_order(connection.role == Claims::Role::kViewer && ledger_.is_cpu_bound());
  scheduler_.set_announcements(index, request.needs_announcements);
  update_grant(now, request, index);
  reserve_transport_overhead(now, connection, connection.grant.committed_rate);

  ReportedCounts increase = connection.report_totals.apply_report(request.report, statistics_);
  if (increase.skipped_count > 0)
    increase.recent_skip_count =
        count_recent_skips(increase, request_interval, streams_[connection.stream_index].content->window);
  streams_[connection.stream_index].reported_counts += increase;
  if (request.report.quality) {
    session_recorder_.add_report(now, get_unix_time_offset(), connection,
                                 streams_[connection.stream_index].content->get_stream_name(), *request.report.quality);
  }
  if (request.is_closing && request.report.has_corrupt_packet && connection.has_sent_media &&
      connection.role == Claims::Role::kViewer) {
    ++statistics_.corruption_report_count;
    corruption_monitor_.add_report(now, compute_reporter_id(connection), now - connection.open_time,
                                   statistics_.viewer_count - 1);
  }
  if (connection.has_sent_media) apply_loss_report(now, request.report, connection);
}

void Server::apply_loss_report(TimePoint now, const ClientReport& report, Connection& connection) {
  const std::uint32_t interval_index = estimator_.get_interval_index();
  if (connection.report_interval == interval_index) return;
  const bool is_viewer = connection.role == Claims::Role::kViewer;
  if (is_viewer && !report_quota_.admit_report(interval_index, compute_reporter_id(connection))) {
    connection.report_interval = interval_index;
  } else if (estimator_.add_report(report, connection.report_interval) && is_viewer) {
    statistics_.loss_report_time = now;
  }
  corruption_monitor_.set_single_client(report_quota_.get_reporter_count() <= 1);
}

void Server::authenticate_session(TimePoint now, const Endpoint& peer, const SessionProof& proof) {
  if (SessionRegistry* sessions = session_registries_[static_cast<std::size_t>(peer.transport)])
    sessions->authenticate_session(now, peer, proof);
}

void Server::close_connection(TimePoint now, std::uint32_t index) {
  Connection& connection = connections_[index];
  session_recorder_.remove_connection(now, connection.id, find_connection_end(now, connection));
  scheduler_.remove_connection(index);
  release_grant(index);
  reserve_transport_overhead(now, connection, {});
  authenticator_.retire_connection_id(now, connection.open_time, connection.id);
  connection_indexes_.erase(connection.id);
  --(connection.role == Claims::Role::kSeeder ? statistics_.seeder_count : statistics_.viewer_count);
  connection = Connection();
  free_indexes_.push_back(index);
  BRAIDCAST_ASSERT(connection_indexes_.size() + free_indexes_.size() == connections_.size());
  BRAIDCAST_ASSERT(std::ssize(connection_indexes_) == statistics_.seeder_count + statistics_.viewer_count);
  BRAIDCAST_ASSERT(!connection_indexes_.empty() || ledger_.get_committed_rate() == DataRate{});
}

ConnectionEnd Server::find_connection_end(TimePoint now, const Connection& connection) const {
  const std::string_view stream_name = streams_[connection.stream_index].content->get_stream_name();
  if (const auto reason = host_state_.denials.find_reason(connection.get_claims(), stream_name))
    return reason == Refusal::Reason::kViewerLimit ? ConnectionEnd::kViewerLimit : ConnectionEnd::kRevokedToken;
  if (connection.is_shed) return ConnectionEnd::kShed;
  if (connection.end_time <= now) return ConnectionEnd::kExpiredToken;
  return connection.get_expiry_time() <= now ? ConnectionEnd::kTimeout : ConnectionEnd::kNone;
}

void Server::close_denied_connections(TimePoint now) {
  const Denials& denials = host_state_.denials;
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    const Connection& connection = connections_[index];
    if (connection.id == 0 ||
        !denials.find_reason(connection.get_claims(), streams_[connection.stream_index].content->get_stream_name()))
      continue;
    expired_connections_.add_connection(connection, streams_[connection.stream_index].content->get_stream_name());
    close_connection(now, index);
    ++statistics_.denied_connection_count;
  }
}

// After a stall of the whole pool, reconnecting would take the CPU time that the viewers need to resume.
void Server::detect_stall(TimePoint now) {
  if (now - call_time_ > kMaxAnsweredAge) min_hello_time_ = now - (ledger_.is_cpu_bound() ? 0ms : kMaxAnsweredAge);
  if (now - std::exchange(call_time_, now) < kStallGracePeriod || !ledger_.is_cpu_bound()) return;
  for (Connection& connection : connections_)
    connection.idle_start_time = std::max(connection.idle_start_time, now + kStallGracePeriod - kConnectionIdleTimeout);
}

void Server::update_estimates(TimePoint now) {
  const DataRate link_rate = upload_budget_.grant_rate * host_state_.uplink_fraction;
  if (estimator_.update_estimate(now, output_.get_sent_size(), link_rate)) update_limits(now);
  if (overhead_estimator_.update_estimate(now, output_.get_overhead_sizes(), ledger_.get_committed_rate(),
                                          ledger_.get_capacity()))
    update_grant_capacity();
}

void Server::reserve_transport_overhead(TimePoint now, const Connection& connection, DataRate committed_rate) {
  if (flow_control_ == nullptr || (!connection.endpoint.is_reliable() && transport_overhead_ == DataRate{})) return;
  const DataRate overhead = flow_control_->reserve_overhead(connection.endpoint, connection.id, committed_rate);
  if (std::exchange(transport_overhead_, overhead) != overhead) update_limits(now);
}

void Server::update_limits(TimePoint now) {
  output_.set_limit(now, get_usable_rate(upload_budget_.send_rate), get_usable_rate(upload_budget_.grant_rate));
  update_grant_capacity();
  scheduler_.set_capacity(now, get_usable_rate(upload_cap_));
}

void Server::update_grant_capacity() {
  const DataRate capacity = get_usable_rate(upload_budget_.grant_rate);
  const DataRate media_rate = (capacity - transport_overhead_) * overhead_estimator_.get_grant_fraction();
  ledger_.set_capacity(std::max(media_rate, capacity / 2), get_usable_rate(upload_cap_));
}

DataRate Server::get_usable_rate(DataRate rate) const {
  return std::max(kMinUploadRate, rate * host_state_.uplink_fraction * estimator_.get_capacity_fraction());
}

}  // namespace braidcast
