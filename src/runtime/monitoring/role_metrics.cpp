#include "runtime/monitoring/role_metrics.h"

#include <fmt/core.h>

#include <functional>

#include "publisher/registration.h"
#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

constexpr Duration kLatenessLimit = 20ms;

void add_server_metrics(const ServerStatistics& server, MonitorSnapshot& snapshot) {
  std::uint64_t packet_count = 0;
  std::uint64_t late_packet_count = 0;
  for (std::size_t index = 0; index < server.packet_counts_by_lateness.size(); ++index) {
    packet_count += server.packet_counts_by_lateness[index];
    if (index > 0 && kLatenessBounds[index - 1] >= kLatenessLimit)
      late_packet_count += server.packet_counts_by_lateness[index];
  }
  snapshot.add_metric("server_seeder_connections", server.seeder_count, "Seeders that fetch from this process");
  snapshot.add_metric("server_capacity_bytes_per_second", server.usable_capacity.bytes_per_second,
                      "The upload cap, or less if the link carries less");
  snapshot.add_metric("server_committed_bytes_per_second", server.committed_rate.bytes_per_second,
                      "The sum of the rates granted to clients");
  snapshot.add_metric("server_sent_bytes_total", server.sent_size.bytes, "IP bytes sent to everyone");
  snapshot.add_metric("server_requests_total", server.request_count, "Authentic requests");
  snapshot.add_metric("server_opened_connections_total", server.opened_connection_count, "Connections opened");
  snapshot.add_metric("server_media_packets_total", packet_count, "Media packets sent");
  snapshot.add_metric("server_bursts_total", server.burst_count, "Messages with media");
  snapshot.add_metric("server_lone_statuses_total", server.lone_status_count, "Status messages without media");
  snapshot.add_metric("server_late_media_packets_total", late_packet_count, "Media packets sent over 20 ms late");
  snapshot.add_metric("server_expired_jobs_total", server.expired_job_count, "Jobs discarded at their deadline");
}

void add_admission_metrics(const SeederStatistics& statistics, MonitorSnapshot& snapshot) {
  const ServerStatistics& server = statistics.server;
  snapshot.add_metric("seeder_available_bytes_per_second", server.available_rate.bytes_per_second,
                      "The rate that it offers to new viewers");
  snapshot.add_metric("seeder_cpu_utilization_ratio", server.cpu_utilization,
                      "Of the time that its busiest thread can get");
  snapshot.add_metric("seeder_core_utilization_ratio", server.core_utilization,
                      "The load that it reports to viewers; includes system calls of processes that would yield");
  snapshot.add_metric("seeder_cyclic_probes_total", server.cyclic_probe_count,
                      "Probes of viewers that probe all their candidates in turn");
  snapshot.add_metric("seeder_cyclic_probe_candidates_total", server.probe_cycle_size_sum,
                      "The sum of the candidate counts of those probes");
  snapshot.add_metric("seeder_viewer_hellos_total", server.viewer_hello_count,
                      "Viewers' handshakes and probes that it answered");
  snapshot.add_metric("seeder_refused_hellos_total", server.refused_hello_count, "Those to which it offered no rate");
  snapshot.add_metric("seeder_refused_retries_total", server.refused_retry_count,
                      "Hellos of viewers that wait for capacity, which it lacks too");
  snapshot.add_metric("seeder_shed_connections_total", server.shed_viewer_count,
                      "Viewers' connections ended by an overload");
  snapshot.add_metric("seeder_timed_out_connections_total", server.timed_out_viewer_count,
                      "Viewers' connections that fell silent without being closed");
  snapshot.add_metric("seeder_revoked_tokens", statistics.revoked_token_count, "Revoked tokens that it knows");
  snapshot.add_metric("seeder_denied_connections_total", server.denied_connection_count,
                      "Connections ended by a revocation or a viewer limit");
  const auto [connection_count, token_id] = server.busiest_token;
  Metric& metric = snapshot.add_metric("seeder_busiest_token_connections", connection_count,
                                       "Connections of the token that uses most, if it has many");
  if (connection_count > 0) metric.labels = {{"token_id", fmt::format("{:016x}", token_id)}};
}

void add_stream_metrics(const SeederStatistics& statistics, MonitorSnapshot& snapshot) {
  const std::vector<ReplicaStatistics>& streams = statistics.streams;
  snapshot.add_metric("seeder_streams", streams.size(), "Streams that it carries");
  const auto add_series = [&](const char* name, auto field, const char* description) {
    for (const ReplicaStatistics& stream : streams) {
      Metric& metric = snapshot.add_metric(name, std::invoke(field, stream), description);
      if (!stream.stream_name.empty()) metric.labels = {{"stream_name", stream.stream_name}};
    }
  };
  add_series("seeder_stream_registered", &ReplicaStatistics::is_registered,
             "1 if a publisher of the stream accepts its heartbeats");
  add_series("seeder_stream_accepting", &ReplicaStatistics::is_accepting, "1 if it accepts viewers of the stream");
  add_series("seeder_stream_stored_segments", &ReplicaStatistics::stored_segment_count,
             "Verified segments in the window of the stream");
  add_series("seeder_stream_live", &ReplicaStatistics::is_live, "1 if the stream has started and not ended");
  add_series(
      "seeder_stream_segment_age_seconds", [](const auto& stream) { return to_seconds(stream.commit_age); },
      "Time since the newest segment, or 0 if it knows of none");
  add_series(
      "seeder_stream_bytes_per_second", [](const auto& stream) { return stream.media_rate.bytes_per_second; },
      "The stream's rate");
  add_series("seeder_stream_excess_rate", &ReplicaStatistics::exceeds_admitted_rate,
             "1 if the rate is over 1.5 times that with which the stream was admitted");
  add_series("seeder_stream_viewers", &ReplicaStatistics::viewer_count, "Its share of the stream's viewers");
  add_series(
      "seeder_stream_played_segments_total", [](const auto& stream) { return stream.reported_counts.played_count; },
      "Played segments that the stream's viewers reported to this seeder");
  add_series(
      "seeder_stream_skipped_segments_total", [](const auto& stream) { return stream.reported_counts.skipped_count; },
      "Skipped segments that the stream's viewers reported to this seeder");
  constexpr const char* kRefusalHelp = "1 if it lacks the memory or the bandwidth for the stream";
  add_series(
      "seeder_stream_refused", [](const auto&) { return 0; }, kRefusalHelp);
  for (const std::string& name : statistics.refused_streams) {
    Metric& metric = snapshot.add_metric("seeder_stream_refused", 1, kRefusalHelp);
    if (!name.empty()) metric.labels = {{"stream_name", name}};
  }
}

std::string describe_problem(const PublisherStatistics& statistics) {
  if (statistics.live_seeder_count < kMinHolderCount) {
    return fmt::format("{} seeders are live; expected at least {}", statistics.live_seeder_count, kMinHolderCount);
  }
  if (statistics.is_stalled) return "publication is stalled: segments do not reach three seeders in time";
  if (!statistics.has_input) return "no input from the encoder";
  return statistics.epoch == 0 && !statistics.is_on_standby ? "not yet publishing" : "";
}

// A seeder without a publisher is healthy while its peers keep it current.
std::string describe_problem(const SeederStatistics& statistics) {
  if (statistics.is_draining) return "draining";
  if (statistics.is_cut_off && statistics.epoch != 0)
    return "no active publisher answers, and no peer has new segments";
  if (statistics.is_accepting && !statistics.is_cut_off) return "";
  if (statistics.streams.empty() && !statistics.refused_streams.empty()) return "no stream fits its memory or the caps";
  return statistics.is_registered ? "catching up" : "not registered with a publisher";
}

}  // namespace

MonitorSnapshot make_publisher_snapshot(const PublisherStatistics& statistics, const SocketStatistics& socket) {
  MonitorSnapshot snapshot{.health_problem = describe_problem(statistics)};
  snapshot.add_metric("publisher_active", statistics.epoch != 0, "1 if it publishes, 0 if it waits or is on standby");
  snapshot.add_metric("publisher_input_present", statistics.has_input, "1 if media arrived within the last second");
  snapshot.add_metric("publisher_stream_bytes_per_second", statistics.stream_rate.bytes_per_second,
                      "The stream's rate");
  snapshot.add_metric("publisher_live_seeders", statistics.live_seeder_count, "Seeders with a recent heartbeat");
  snapshot.add_metric("publisher_fed_seeders", statistics.fed_seeder_count, "Seeders that fetch from the publisher");
  snapshot.add_metric("publisher_quorum", statistics.quorum, "Holders that a segment needs to be published");
  snapshot.add_metric("publisher_holders", std::optional<double>(statistics.newest_holder_count).value_or(std::nan("")),
                      "Live seeders that acknowledged the newest published segment");
  snapshot.add_metric("publisher_published_segments_total", statistics.published_count, "Segments published");
  snapshot.add_metric("publisher_unpublished_segments_total", statistics.unpublished_count,
                      "Segments discarded without a quorum");
  add_server_metrics(statistics.server, snapshot);
  add_socket_metrics(socket, snapshot);
  return snapshot;
}

MonitorSnapshot make_seeder_snapshot(const SeederStatistics& statistics, const SocketStatistics& socket) {
  const ServerStatistics& server = statistics.server;
  MonitorSnapshot snapshot{.health_problem = describe_problem(statistics)};
  snapshot.add_metric("seeder_registered", statistics.is_registered, "1 if a publisher accepts its heartbeats");
  snapshot.add_metric("seeder_stored_segments", statistics.stored_segment_count, "Verified segments in its window");
  snapshot.add_metric("seeder_known_members", statistics.member_count, "Seeders that it can name to viewers");
  snapshot.add_metric("seeder_peers", statistics.peer_count, "Seeders that it fetches from");
  snapshot.add_metric("seeder_viewer_connections", server.viewer_count, "Viewers that fetch from it");
  snapshot.add_metric("seeder_key_fingerprint", statistics.key_fingerprint, "Equal for all seeders of one stream");
  add_admission_metrics(statistics, snapshot);
  add_stream_metrics(statistics, snapshot);
  snapshot.add_metric(
      "seeder_reported_played_segments_total", server.reported_played_count,
      "Played segments that viewers reported to this seeder; a lower bound if connections have timed out");
  snapshot.add_metric(
      "seeder_reported_skipped_segments_total", server.reported_skipped_count,
      "Skipped segments that viewers reported to this seeder; a lower bound if connections have timed out");
  snapshot.add_metric("seeder_corruption_reports_total", server.corruption_report_count,
                      "Viewers that left this seeder after a corrupt packet");
  snapshot.add_metric("seeder_reported_excess_loss_ratio", server.excess_loss,
                      "Loss that viewers report beyond that of their other paths");
  snapshot.add_metric(
      "seeder_loss_report_age_seconds",
      server.loss_report_time == kDistantPast ? HUGE_VAL : to_seconds(read_clock() - server.loss_report_time),
      "Time since a viewer last reported its loss");
  snapshot.add_metric("seeder_probe_loss", server.has_probe_loss, "1 if a probe of its link was lost within 10 s");
  add_server_metrics(server, snapshot);
  add_socket_metrics(socket, snapshot);
  return snapshot;
}

void add_socket_metrics(const SocketStatistics& statistics, MonitorSnapshot& snapshot) {
  snapshot.add_metric("socket_received_datagrams_total", statistics.received_datagram_count,
                      "Datagrams read, valid or not");
  snapshot.add_metric("socket_receive_drops_total", statistics.receive_drop_count,
                      "Messages lost to a full receive buffer");
  snapshot.add_metric("socket_send_errors_total", statistics.send_error_count,
                      "Bursts that the kernel refused to send");
}

}  // namespace braidcast
