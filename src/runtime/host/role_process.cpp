#include "runtime/host/role_process.h"

#include "runtime/logging/log.h"
#include "runtime/loop/signal_watcher.h"

namespace braidcast {

RoleProcess::RoleProcess(const RoleConfig& config, Duration poll_interval)
    : host_config_(config.host), loop_(poll_interval) {
  if (!config.metrics_address.empty()) {
    const HostAndPort address = parse_host_and_port("--metrics", config.metrics_address);
    monitor_.emplace(address, loop_, [this] { return take_snapshot_(); });
    log_info("serving /metrics and /health on host {}, port {}", address.host, monitor_->get_port());
  }
  if (!config.events_path.empty()) event_log_.emplace(config.events_path);
}

NodeHostConfig RoleProcess::make_host_config(EventHandler handle_event) {
  NodeHostConfig config = host_config_;
  config.handle_event = [this, handle_event = std::move(handle_event)](const Event& event) {
    if (host_config_.handle_event) host_config_.handle_event(event);
    handle_event ? handle_event(event) : handle_common_event(event);
  };
  return config;
}

void RoleProcess::handle_common_event(const Event& event) {
  if (const auto* log = std::get_if<LogEvent>(&event)) {
    write_log(log->level == LogEvent::Level::kWarning ? LogLevel::kWarning : LogLevel::kInfo, log->message);
  }
  if (const auto* finished = std::get_if<FinishedEvent>(&event)) finish_run(finished->error);
  if (!event_log_) return;
  if (const auto* published = std::get_if<PublishedEvent>(&event)) event_log_->write_published(*published);
  if (const auto* change = std::get_if<LiveDelayEvent>(&event)) event_log_->write_live_delay(change->live_delay);
  if (const auto* stored = std::get_if<StoredEvent>(&event))
    event_log_->write_stored(stored->segment, stored->stream_name);
  if (const auto* evicted = std::get_if<EvictedEvent>(&event))
    event_log_->write_evicted(evicted->segment, evicted->stream_name);
}

void RoleProcess::finish_run(const std::string& error) {
  if (!error.empty()) {
    log_error("{}", error);
    has_failed_ = true;
  }
  loop_.request_stop();
}

bool RoleProcess::run_until_finished(const Callback& begin_shutdown, SnapshotFunction take_snapshot,
                                     ReloadFunction prepare_reload) {
  take_snapshot_ = std::move(take_snapshot);
  Reloader reloader(loop_, std::move(prepare_reload));
  const auto handle_termination = [&] {
    log_info("shutting down after a signal");
    begin_shutdown();
  };
  const SignalWatcher signal_watcher(loop_, handle_termination, [&] { reloader.request_reload(); });
  loop_.run_until_stopped();
  const bool has_all_events = !event_log_ || event_log_->wait_until_written();
  return has_all_events && !has_failed_;
}

void log_server_socket(const UdpSocket& socket) {
  log_info("listening on {}", format_endpoint(socket.get_local_endpoint()));
  if (const DataSize buffer_size = socket.read_buffer_size(); buffer_size < kServerBufferSize) {
    log_warning("socket buffers are limited to {} bytes; above 1 Gbit/s, set net.core.rmem_max and wmem_max to {}",
                buffer_size.bytes, kServerBufferSize.bytes);
  }
}

}  // namespace braidcast
