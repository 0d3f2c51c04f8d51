#include "runtime/seeder/seeder_process.h"

#include <cmath>

#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/monitoring/role_metrics.h"
#include "runtime/seeder/memory_limit.h"
#include "runtime/seeder/serving_threads.h"

namespace braidcast {
namespace {

void check_reloaded_config(const SeederConfig& config, const SeederConfig& initial_config, int thread_count) {
  if (limit_serving_thread_count(thread_count, config.upload_cap) < thread_count) {
    throw UserError("--upload-cap-mbps {} is too small to divide among {} threads; it takes a restart",
                    config.upload_cap.to_mbps(), thread_count);
  }
  if (config.publishers.empty() != initial_config.publishers.empty())
    throw UserError("--publisher would start or stop the default stream, which takes a restart");
  if (!is_same_pool(config.pool_tag, initial_config.pool_tag)) {
    throw UserError("{} has so few of its initial addresses that it may name another pool; it takes a restart",
                    config.publishers.empty() ? "--peers" : "--publisher");
  }
}

void limit_zero_copy_memory(DataSize memory_size, int thread_count, SocketConfig& socket) {
  socket.zero_copy_generation_capacity = compute_generation_capacity(memory_size, thread_count);
  if (socket.zero_copy_generation_capacity > 0 || socket.zero_copy_mode == ZeroCopyMode::kOff) return;
  socket.zero_copy_mode = ZeroCopyMode::kOff;
  log_warning("sending without --zero-copy, because --memory-mib {} leaves no room for the buffers of --threads {}",
              memory_size.bytes >> 20, thread_count);
}

void add_websocket_metrics(const WebSocketStatistics& statistics, const std::optional<WebSocketSettings>& settings,
                           MonitorSnapshot& snapshot) {
  snapshot.add_metric("seeder_websocket_sessions", statistics.session_count,
                      "Open TCP connections, spare ones included");
  snapshot.add_metric("seeder_websocket_opened_sessions_total", statistics.opened_count, "Completed handshakes");
  snapshot.add_metric("seeder_websocket_failed_handshakes_total", statistics.failed_handshake_count,
                      "TCP connections that ended before the upgrade");
  snapshot.add_metric("seeder_websocket_dropped_sessions_total", statistics.dropped_count,
                      "Sessions refused or evicted for lack of a slot");
  snapshot.add_metric("seeder_websocket_blocked_bursts_total", statistics.blocked_burst_count,
                      "Bursts that waited for their viewer's TCP connection");
  snapshot.add_metric("seeder_websocket_sent_bytes_total", statistics.sent_size.bytes,
                      "IP bytes sent over TCP, retransmissions included");
  const bool has_certificate = settings && settings->url.has_tls;
  snapshot.add_metric(
      "seeder_tls_certificate_remaining_seconds",
      has_certificate ? to_seconds(settings->certificate.expiry_unix_time - read_unix_time()) : std::nan(""),
      "Time until --tls-certificate expires");
}

}  // namespace

bool run_seeder(const RoleConfig& role, SeederConfig config, int thread_count, const SeederAddressNames& names,
                const std::function<SeederSettings()>& reload_settings, std::optional<WebSocketSettings> websocket) {
  if (role.host.make_decorator && thread_count > 1) {
    throw UserError("--threads is {}; expected 1 with an emulated link", thread_count);
  }
  RoleProcess process(role, kBusyPollInterval);
  NodeHostConfig host_config = process.make_host_config();
  host_config.socket.uses_gro = false;  // See ServingThreads. A seeder receives only one stream.
  host_config.socket.uses_timestamps = true;
  host_config.has_receive_queues = true;
  const int used_thread_count = limit_serving_thread_count(thread_count, config.upload_cap);
  if (config.memory_size) limit_zero_copy_memory(*config.memory_size, used_thread_count, host_config.socket);
  NodeHost host(process.get_loop(), host_config);
  log_server_socket(*host.get_socket());

  config.entropy = generate_secret();
  config.unix_time_offset = read_unix_time_offset();
  if (websocket) config.websocket_url = websocket->url;
  std::optional<SessionLog> session_log;
  if (!role.session_log.path.empty()) config.session_sink = &session_log.emplace(role.session_log);
  config.process_size = kSeederProcessSize;
  Seeder seeder(config, host.get_node_output());
  if (used_thread_count < thread_count) {
    log_info("using {} of --threads {}, because --upload-cap-mbps {} is too small to divide further", used_thread_count,
             thread_count, config.upload_cap.to_mbps());
  }
  ServingThreads threads(host, host_config.socket, seeder, config, used_thread_count, websocket);
  if (websocket) log_info("accepting WebSocket viewers as {}", format_websocket_url(websocket->url));
  host.attach_node(threads);
  SeederAddressUpdater address_updater(host, seeder, config, names);

  const auto take_snapshot = [&] {
    MonitorSnapshot snapshot = make_seeder_snapshot(seeder.get_statistics(), threads.get_socket_statistics());
    add_websocket_metrics(threads.get_websocket_statistics(), websocket, snapshot);
    snapshot.add_metric("seeder_session_log_written_records_total", session_log ? session_log->get_written_count() : 0,
                        "Lines written to --session-log");
    snapshot.add_metric("seeder_session_log_dropped_records_total", session_log ? session_log->get_dropped_count() : 0,
                        "Records lost to a slow, full or failing disk");
    return snapshot;
  };
  const auto apply_settings = [&](const SeederSettings& settings) {
    check_reloaded_config(settings.config, config, used_thread_count);
    host.call_node([&](TimePoint now) { threads.set_upload_cap(now, settings.config.upload_cap); });
    address_updater.replace_addresses(settings.config, settings.names);
    if (websocket && settings.websocket && websocket->url.has_tls) {
      websocket->certificate = settings.websocket->certificate;
      threads.set_tls_credentials(websocket->certificate.credentials);
      log_info("reloaded --tls-certificate and --tls-key");
    }
    log_info("reloaded --upload-cap-mbps {}, {} publishers and {} peers", settings.config.upload_cap.to_mbps(),
             settings.config.publishers.size(), settings.config.peers.size());
  };
  ReloadFunction prepare_reload;
  if (reload_settings) prepare_reload = [=] { return std::bind_front(apply_settings, reload_settings()); };
  return process.run_until_finished([&] { host.begin_shutdown(); }, take_snapshot, prepare_reload);
}

}  // namespace braidcast
