// The part of Server that decides whom it serves: Welcomes, grants and shedding. See journal/overload.md.
#include <fmt/core.h>

#include "serve/server.h"

namespace braidcast {
namespace {

// Bounds the memory: one connection per this much of the budget is ten times what viewers use.
constexpr DataRate kRatePerConnection = DataRate::from_kbps(64);
constexpr double kMinConnectionLimit = 4096;  // Not less than a large pool of seeders.
constexpr double kMaxConnectionLimit = 1 << 18;

// A Welcome costs about half as much as a burst, so these refusals per second take a few percent of a full thread.
constexpr double kMinRefusalRate = 100;
constexpr double kRefusalRatePerConnection = 0.25;
constexpr Duration kMinRetryDelay = 500ms;

// As media of the same CPU time. An opening includes the small first bursts.
constexpr DataSize kWelcomeCost{32'000};
constexpr DataSize kOpeningCost{64'000};
// Replicating a byte costs as much as sending 20 to native viewers, or 3 to 8 to browsers. A low value errs to
// refusals.
constexpr double kReplicaCostRatio = 6;

constexpr double kCpuLimitedUtilization = 0.6;

// An older Hello has waited behind others, and not only for a time slice.
constexpr Duration kMinQueuedHelloAge = 30ms;
constexpr Duration kFullHelloAge = 100ms;
// Handshakes end, so they must not make the seeder look full, which would slow its viewers down.
constexpr float kMaxHandshakeUtilization = 0.84F;
constexpr Duration kOpeningWindow = 500ms;
// The delay of established viewers' bursts up to which Hellos precede them.
constexpr Duration kMaxHandshakeBacklog = 200ms;
// A backlog may last, and a viewer that has lost its senders must still get a session before its browser gives up.
constexpr double kMinHandshakeShare = 0.25;
// After a restart, each browser needs one handshake as urgently as its media. Those of a full thread take this long.
constexpr double kStartupHandshakeShare = 0.5;
constexpr Duration kStartupDuration = 2500ms;
constexpr double kMaxAdmissionError = 1.05;  // Of the capacity.

// The most that one connection takes from another token.
constexpr DataRate kMaxDisplacedRate = DataRate::from_mbps(8);
constexpr DataRate kRequiredRateTolerance = DataRate::from_kbps(2);  // Grants are rounded down.
// Shed viewers would otherwise return through the failover reserve, which the others need to catch up.
constexpr Duration kReserveClosureDuration = 5s;
// After a restart of the pool, viewers ask their first senders for more than their shares, although all of them fit.
constexpr Duration kGrantSettlingDuration = 8s;
// For the Status that tells the viewer.
constexpr Duration kShedConnectionLifetime = 500ms;

// A seeder that takes a whole segment's share at once is still within its committed rate. So is a viewer that works off
// the backlog of a failover: one shared queue absorbs that best, and only a lasting excess loses priority.
constexpr Duration kSeederBucketDuration = 1s;
constexpr Duration kViewerBucketDuration = 4s;
// Two segments from one of four senders, as after a stall. A CPU backlog serves no excess until it has drained.
constexpr Duration kCpuBoundViewerBucketDuration = 8s;

constexpr Duration kVersionWarningInterval = 60s;

bool is_below_stream_rate(DataRate rate, const SegmentWindow& window) {
  const Commit* commit = window.get_newest_commit();
  return commit != nullptr && rate * commit->duration < DataSize{commit->media_size};
}

// For a list, or a stream that the seeder does not carry. A renewal has the name of its stream as its cursor.
std::optional<Refusal::Reason> find_query_denial(const Denials& denials, const StreamTable& streams,
                                                 StreamNumber stream, const Hello& hello) {
  const std::string cursor = hello.stream_list_cursor.value_or("");
  return stream != kDefaultStream && stream == compute_stream_number(cursor)
             ? denials.find_reason(hello.claims, cursor)
             : denials.find_host_reason(hello.claims, streams.list_names());
}

}  // namespace

void Server::record_thread_times(TimePoint now, const ThreadTimes& times) {
  cpu_.set_fixed_work(host_state_.replica_rate * kReplicaCostRatio);
  if (!cpu_.update_estimate(now, times, output_.get_sent_size(), ledger_.get_committed_rate())) return;
  ledger_.set_cpu_limit({.capacity = cpu_.get_capacity(),
                         .admits_new_viewers = !cpu_.has_deficit(),
                         .has_reserve = now - shedding_time_ > kReserveClosureDuration,
                         .has_recent_saturation = cpu_.has_recent_saturation(),
                         .is_settled = cpu_.is_settled(),
                         .readmission_rate = cpu_.get_readmission_rate()});
  scheduler_.set_cpu_bound(ledger_.is_cpu_bound());
  // Shed viewers that return are a load that the thread has carried. Behind all others, they would stay at their
  // deadlines, and their timeouts would take the CPU time that drains the backlog.
  if (ledger_.get_committed_rate() < std::min(cpu_.get_readmission_rate(), cpu_.get_capacity().value_or(DataRate{})))
    scheduler_.establish_sessions(now);
  shed_new_sessions(now);
  if (!cpu_.is_overloaded()) return;
  cpu_.record_shedding();
  while (ledger_.has_excess() && shed_connection(now)) continue;
}

// An idle thread overestimates its capacity, most of all on a shared core, so a crowd may be admitted beyond it.
void Server::shed_new_sessions(TimePoint now) {
  const DataRate max_rate = cpu_.get_capacity().value_or(upload_cap_) * kMaxAdmissionError;
  if (!cpu_.has_lasting_saturation() || ledger_.get_committed_rate() <= max_rate) return;
  while (ledger_.get_committed_rate() > ledger_.get_admission_limit()) {
    const std::optional<std::uint32_t> index = shedding_order_.find_first_connection();
    if (!index || now >= scheduler_.get_established_time(connections_[*index])) return;
    shed_connection(now);
  }
}

void Server::receive_hello(TimePoint now, const Datagram& datagram) {
  const TimePoint arrival_time = std::min(datagram.arrival_time, now);
  const Duration hello_age = now - arrival_time;
  if (hello_age > kMaxHelloAge || arrival_time < min_hello_time_) return;
  const StreamNumber stream = peek_stream(datagram.payload).value_or(kDefaultStream);
  if (hello_age > kMinQueuedHelloAge && hello_filter_.has_welcome_after(arrival_time, datagram.source, stream)) return;
  const auto hello = decode_message<Hello>(datagram.payload);
  if (!hello || !output_.can_queue_handshake_reply(hello->claims.token_id)) return;
  const ServerContent* stream_content = find_content(stream);
  const bool accepts_clients = stream_content != nullptr && is_accepting(*stream_content);
  const DataRate available_rate = accepts_clients ? compute_offer(*hello, stream) : DataRate{};
  const bool is_viewer = hello->claims.role == Claims::Role::kViewer && (!hello->is_survey || hello->claims.is_issued);
  const bool is_refusal = is_viewer && available_rate == DataRate{} && accepts_clients;
  // Waiting viewers must not use up the answers for those that play. Both back off if they get none.
  EventBudget& refusal_budget = refusal_budgets_[hello->is_playing ? 1 : 0];
  const bool is_budgeted = is_viewer && ledger_.is_cpu_bound() &&
                           (is_refusal || (hello->is_playing && cpu_.is_saturated() && cpu_.is_settled()));
  if (is_budgeted && refusal_budget.is_exhausted(now)) return;

  MessageBuffer buffer;
  const SeederKey* stream_key = find_stream_key(datagram);
  auto result = authenticator_.verify_hello(now, datagram, *hello, stream_key);
  const auto* reason = std::get_if<Refusal::Reason>(&result);
  // Only an authentic token gets kUnknownStream, and a revoked one must not wait for that stream.
  if (reason == nullptr || *reason == Refusal::Reason::kUnknownStream) {
    const auto denial = hello->stream_list_cursor || stream_key == nullptr
                            ? find_query_denial(host_state_.denials, streams_, stream, *hello)
                            : find_denial(datagram, hello->claims);
    if (denial) reason = &result.emplace<Refusal::Reason>(*denial);
  }
  if (reason == nullptr && hello->claims.is_in_session)
    authenticate_session(now, datagram.source, {hello->claims.token_id});
  // Another seeder may know better, so the client must not take this one's ignorance for the pool's answer.
  const bool needs_catalog = reason != nullptr ? *reason == Refusal::Reason::kUnknownStream && stream != kDefaultStream
                                               : hello->stream_list_cursor.has_value();
  if (needs_catalog && !host_state_.has_catalog) return;
  if (reason != nullptr) return refuse_hello(now, datagram, *hello, *reason);
  if (hello->stream_list_cursor) return send_stream_list(now, datagram, *hello, std::get<MessageKey>(result));

  const ServerContent& content = *streams_[streams_.find_index(stream).value()].content;
  statistics_.viewer_hello_count += is_viewer ? 1 : 0;
  statistics_.cyclic_probe_count += hello->probe_cycle_size > 0 ? 1 : 0;
  statistics_.probe_cycle_size_sum += hello->probe_cycle_size;
  statistics_.refused_hello_count += is_viewer && available_rate == DataRate{} ? 1 : 0;
  // A viewer also waits after an outage of its own link, or while the seeders start.
  if (is_viewer && hello->is_waiting && accepts_clients && is_below_stream_rate(available_rate, content.window))
    ++statistics_.refused_retry_count;
  Welcome welcome{.nonce = hello->nonce,
                  .connection_id = authenticator_.create_connection_id(now, datagram.source, *hello),
                  .upload_cap = upload_cap_,
                  .available_rate = available_rate,
                  .load = get_load(now),
                  .clock = content.read_clock(now),
                  .members = member_sampler_.draw_members(content.members, hello->member_count, hello->is_survey)};
  const double max_rate = kMinRefusalRate + kRefusalRatePerConnection * statistics_.viewer_count;
  if (is_viewer && !is_refusal) record_offer(now, *hello, hello_age);
  welcome.hello_age = hello_age;
  welcome.process_id = process_id_;
  if (hello->claims.role == Claims::Role::kViewer && stream_key != nullptr)
    welcome.certificate = stream_key->certificate;
  welcome.logs_sessions = session_recorder_.has_sink();
  welcome.site = host_state_.site;
  welcome.pool_tag = host_state_.pool_tag;
  welcome.has_open_stream = content.has_open_stream;
  // A crowd's only bootstrap seeder needs its CPU time for Welcomes, so the crowd should prefer other senders.
  const double queue_fraction =
      to_seconds(hello_age - kMinQueuedHelloAge) / to_seconds(kFullHelloAge - kMinQueuedHelloAge);
  if (is_viewer)
    welcome.load.utilization =
        std::max(welcome.load.utilization, std::min(static_cast<float>(queue_fraction), kMaxHandshakeUtilization));
  hello_filter_.record_welcome(now, datagram.source, stream);
  if (is_budgeted) refusal_budget.add_event(now, max_rate);
  if (is_refusal) welcome.retry_delay = assign_retry_delay(now, hello->is_playing, max_rate / 2);
  if (hello->is_survey) welcome.media_rate = content.window.get_media_rate();
  if (hello->member_count > 0) welcome.corruption_flags = content.corruption_flags;
  if (const Commit* commit = content.window.get_newest_commit()) welcome.newest_commit = *commit;
  const ByteView message =
      encode_welcome_within_limit(welcome, datagram.payload.size(), std::get<MessageKey>(result), buffer);
  if (!message.empty()) {
    output_.send_handshake_reply(now, datagram.source, message, hello->claims.token_id);
  }
}

void Server::send_stream_list(TimePoint now, const Datagram& datagram, const Hello& hello, const MessageKey& key) {
  const std::string& cursor = hello.stream_list_cursor.value();
  StreamList list{.nonce = hello.nonce,
                  .cursor = cursor,
                  .streams = streams_.list_streams(hello.claims, host_state_.denials, cursor)};
  truncate_stream_list(list, datagram.payload.size());
  cpu_.add_setup_work(kWelcomeCost);
  MessageBuffer buffer;
  output_.send_handshake_reply(now, datagram.source, encode_message(list, key, buffer), hello.claims.token_id);
}

const SeederKey* Server::find_stream_key(const Datagram& datagram) const {
  const ServerContent* content = find_content(peek_stream(datagram.payload).value_or(kDefaultStream));
  return content == nullptr ? nullptr : content->key ? content->key.get() : &authenticator_.get_key();
}

std::optional<Refusal::Reason> Server::find_denial(const Datagram& datagram, const Claims& claims) const {
  const SeederKey* key = find_stream_key(datagram);
  return host_state_.denials.find_reason(claims, key != nullptr ? key->get_stream_name() : std::string_view{});
}

void Server::refuse_hello(TimePoint now, const Datagram& datagram, const Hello& hello, Refusal::Reason reason) {
  MessageBuffer buffer;
  output_.send_unauthenticated_reply(now, datagram.source,
                                     encode_message(make_refusal(datagram.payload, hello, reason), buffer));
  if (reason != Refusal::Reason::kUnsupportedVersion || now - version_warning_time_ < kVersionWarningInterval) return;
  version_warning_time_ = now;
  event_output_.emit_event(
      LogEvent{LogEvent::Level::kWarning, fmt::format("refused the client at {}: {}", format_endpoint(datagram.source),
                                                      describe_version_mismatch(hello.version))});
}

bool Server::verify_epoch_report(TimePoint now, const Datagram& datagram, const EpochReport& epoch_report) const {
  return epoch_report.recipient == process_id_ && !find_denial(datagram, epoch_report.claims) &&
         std::holds_alternative<MessageKey>(
             authenticator_.verify_hello(now, datagram, {.claims = epoch_report.claims}, find_stream_key(datagram)));
}

void Server::record_offer(TimePoint now, const Hello& hello, Duration hello_age) {
  // Except after a restart, a playing viewer's Hello is a routine probe.
  if (hello.is_playing && cpu_.is_settled()) return;
  cpu_.add_setup_work(kWelcomeCost);
  // While Welcomes lead to connections, they are more urgent than the bursts of viewers that are not behind.
  if (hello_age > kMinQueuedHelloAge && now - opening_time_ < kOpeningWindow &&
      (!cpu_.is_settled() || scheduler_.get_viewer_delay() < kMaxHandshakeBacklog)) {
    scheduler_.shorten_next_batch();
  }
}

double Server::get_handshake_share(TimePoint now) const {
  if (scheduler_.get_cpu_backlog_duration(now) == 0ms || get_next_timeout() > now + 1us) return 1;
  const bool is_starting =
      now - first_viewer_time_ < kStartupDuration && scheduler_.get_viewer_delay() < kMaxHandshakeBacklog;
  return is_starting ? kStartupHandshakeShare : kMinHandshakeShare;
}

DataRate Server::compute_offer(const Hello& hello, StreamNumber stream) const {
  const bool is_viewer = hello.claims.role == Claims::Role::kViewer;
  const bool must_yield = streams_.must_yield(streams_.find_index(stream).value());
  const bool is_playing = hello.is_playing && !must_yield;
  const DataRate rate = ledger_.get_available_rate(hello.claims.role, is_playing) +
                        (is_playing && is_viewer ? yielding_connections_.get_committed_rate() : DataRate{});
  // Clients compare seeders, not threads, and a thread's budget follows its demand.
  const DataRate available_rate =
      can_open_connection(hello.claims) ? rate * (upload_cap_ / upload_budget_.grant_rate) : DataRate{};
  return can_displace(hello.claims) && !hello.is_survey
             ? std::max(available_rate, std::min(kMaxDisplacedRate, ledger_.get_capacity() / 2))
             : available_rate;
}

// Where only bytes are short and few viewers ask, they need not wait: partial grants let them start or resume sooner.
Duration Server::assign_retry_delay(TimePoint now, bool is_playing, double retries_per_second) {
  const bool is_contended = ledger_.is_cpu_bound() || now - shedding_time_ < kReserveClosureDuration;
  const Duration min_delay = is_contended ? kMinRetryDelay : Duration{};
  if (is_playing) return min_delay;
  last_retry_time_ =
      std::clamp(last_retry_time_ + from_seconds(1 / retries_per_second), now + min_delay, now + kMaxRetryDelay);
  return last_retry_time_ - now;
}

bool Server::can_displace(const Claims& claims) const {
  return claims.role == Claims::Role::kViewer && shedding_order_.can_displace(claims.token_id);
}

DataRate Server::compute_seniority_rate(const Connection& connection, DataRate share_rate) const {
  const std::optional<std::uint32_t> index = shedding_order_.find_first_connection();
  // A lack of CPU time has its own shedding, which leaves room for the backlog.
  if (connection.role != Claims::Role::kViewer || ledger_.is_cpu_bound() || !index) return {};
  const ViewerSession& first_session = connections_[*index].session;
  if (first_session.start_time <= connection.session.start_time) return {};
  if (first_session.token_id == connection.session.token_id) return kMaxDisplacedRate;
  // The age is only a claim, so it takes from another token no more than one share for each permitted viewer.
  const TokenUsage usage = shedding_order_.get_usage(connection.session.token_id);
  return usage.viewer_limit == 0 || usage.share_count <= usage.viewer_limit ? share_rate : DataRate{};
}

bool Server::can_open_connection(const Claims& claims) const {
  const int count = claims.role == Claims::Role::kSeeder ? statistics_.seeder_count : statistics_.viewer_count;
  return count < std::clamp(upload_budget_.grant_rate / kRatePerConnection, kMinConnectionLimit, kMaxConnectionLimit);
}

void Server::update_grant(TimePoint now, const Request& request, std::uint32_t index) {
  Connection& connection = connections_[index];
  if (connection.is_shed) return;
  yielding_connections_.remove_connection(connection, index);
  const DataRate previous_rate = connection.grant.committed_rate;
  const ServerContent& content = *streams_[connection.stream_index].content;
  const bool must_yield = streams_.must_yield(connection.stream_index);
  // A new viewer calls itself playing once its first senders suffice, and would then fill the CPU's reserve.
  const bool is_playing =
      request.is_playing && !must_yield && !(ledger_.is_cpu_bound() && connection.session.is_new(now));
  GrantRequest grant_request{connection.role, request.desired_rate, is_playing};
  grant_request.can_grow = is_accepting(content);
  const DataRate share_rate = get_share_rate(content.window.get_media_rate());
  const DataRate missing_rate =
      std::min({request.desired_rate, kMaxDisplacedRate, share_rate * kMaxOrdinaryShareCount}) - previous_rate;
  const bool is_seeder = connection.role == Claims::Role::kSeeder;
  if (grant_request.can_grow && must_yield && !is_seeder) {
    reclaim_grants(now, grant_request, std::min(missing_rate, request.required_rate - previous_rate),
                   connection.session.start_time);
  } else if (grant_request.can_grow && !must_yield && (is_seeder || (is_playing && !connection.session.is_new(now)))) {
    // A new session reports is_playing before it has all its grants, and must not displace playing viewers.
    reclaim_grants(now, grant_request, missing_rate, kDistantPast);
  }
  const DataRate available_rate = ledger_.get_available_rate(connection.role, is_playing);
  if (grant_request.can_grow && !must_yield && missing_rate > available_rate) {
    const DataRate total_rate = ledger_.get_committed_rate();
    const auto has_precedence = [&] {
      const DataRate required_rate = std::min(request.required_rate, compute_seniority_rate(connection, share_rate));
      return is_playing && std::max(available_rate, grant_request.displaced_rate) + kRequiredRateTolerance <
                               std::min(required_rate - previous_rate, missing_rate);
    };
    while (grant_request.displaced_rate < missing_rate &&
           (can_displace({connection.role, connection.session.token_id}) || has_precedence())) {
      shed_connection(now);
      grant_request.displaced_rate = total_rate - ledger_.get_committed_rate();
    }
  }
  // A viewer asks each of its senders for all that it lacks. Granting that would make the next one shed further
  // viewers.
  if (request.required_rate > DataRate{} && previous_rate > DataRate{} && !ledger_.is_cpu_bound() &&
      now - shedding_time_ < kShedConnectionLifetime)
    grant_request.desired_rate = std::min(request.desired_rate, std::max(previous_rate, request.required_rate));
  ledger_.update_grant(now, grant_request, connection.grant);

  const DataRate rate = connection.grant.committed_rate;
  // After a shedding, the remaining viewers fit, and only have a backlog.
  if (is_playing && grant_request.can_grow && rate + kRequiredRateTolerance < request.desired_rate &&
      now - connection.open_time >= kGrantSettlingDuration && now - shedding_time_ >= kReserveClosureDuration) {
    scheduler_.record_deficit(now);
  }
  if (must_yield && rate > DataRate{}) yielding_connections_.add_connection(connection, index);
  const auto extra_share_count = static_cast<std::uint8_t>(std::min<double>(rate / share_rate, UINT8_MAX));
  if (!is_seeder && (rate != previous_rate || extra_share_count != connection.extra_share_count)) {
    shedding_order_.add_usage(connection.session.token_id, rate - previous_rate,
                              extra_share_count - std::exchange(connection.extra_share_count, extra_share_count));
  }
  if (rate == previous_rate) return;
  if (previous_rate == DataRate{}) cpu_.add_setup_work(kOpeningCost);
  const Duration viewer_duration = ledger_.is_cpu_bound() ? kCpuBoundViewerBucketDuration : kViewerBucketDuration;
  connection.committed_bucket.set_rate(now, rate, rate * (is_seeder ? kSeederBucketDuration : viewer_duration));
}

void Server::reclaim_grants(TimePoint now, const GrantRequest& request, DataRate missing_rate,
                            TimePoint min_start_time) {
  while (const std::optional<std::uint32_t> index = yielding_connections_.find_first_connection()) {
    if (ledger_.get_available_rate(request.role, request.is_playing) + kRequiredRateTolerance >= missing_rate) return;
    const Connection& connection = connections_[*index];
    const bool is_viewer = connection.role == Claims::Role::kViewer;
    if (min_start_time != kDistantPast && (!is_viewer || connection.session.start_time <= min_start_time)) return;
    if (is_viewer) {
      shed_connection(now, *index);
    } else {
      release_grant(*index);
    }
  }
}

void Server::release_grant(std::uint32_t index) {
  Connection& connection = connections_[index];
  yielding_connections_.remove_connection(connection, index);
  if (connection.role == Claims::Role::kViewer && !connection.is_shed) remove_from_shedding_order(index);
  ledger_.release_grant(connection.role, connection.grant);
}

void Server::remove_from_shedding_order(std::uint32_t index) {
  const Connection& connection = connections_[index];
  shedding_order_.add_usage(connection.session.token_id, DataRate{} - connection.grant.committed_rate,
                            -connection.extra_share_count);
  shedding_order_.remove_connection(connection.session, index);
}

bool Server::shed_connection(TimePoint now) {
  const std::optional<std::uint32_t> index = shedding_order_.find_first_connection();
  if (!index) return false;
  shed_connection(now, *index);
  shedding_time_ = now;
  return true;
}

void Server::shed_connection(TimePoint now, std::uint32_t index) {
  release_grant(index);
  Connection& connection = connections_[index];
  connection.is_shed = connection.needs_status = true;
  connection.jobs.discard_jobs();
  connection.end_time = std::min(connection.end_time, now + kShedConnectionLifetime);
  scheduler_.remove_connection(index);
  scheduler_.schedule_connection(now, index);
  ++statistics_.shed_viewer_count;
}

ServerLoad Server::get_load(TimePoint now) const {
  const float max_utilization = has_startup_backlog() ? kMaxHandshakeUtilization : 1;
  const double utilization = std::max(ledger_.get_utilization(), cpu_.get_core_utilization());
  return {.utilization = std::min(static_cast<float>(utilization), max_utilization),
          .excess_loss = static_cast<float>(estimator_.get_excess_loss()),
          .is_draining = host_state_.is_draining,
          .capacity_fraction = static_cast<float>(host_state_.uplink_fraction),
          .is_corrupting = corruption_monitor_.is_corrupting(now),
          .is_cpu_limited =
              cpu_.get_utilization() > kCpuLimitedUtilization || (ledger_.is_cpu_bound() && cpu_.has_recent_delay())};
}

}  // namespace braidcast
