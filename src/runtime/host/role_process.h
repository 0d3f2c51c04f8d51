// What the processes of all roles share: the event loop, signals, the events file, monitoring and the result.
#pragma once

#include "runtime/host/node_host.h"
#include "runtime/host/reloader.h"
#include "runtime/logging/event_log.h"
#include "runtime/logging/session_log.h"
#include "runtime/monitoring/monitor_server.h"

namespace braidcast {

struct RoleConfig {
  NodeHostConfig host;             // Its `handle_event` observes each event before the role handles it.
  std::string events_path;         // Empty for none.
  std::string metrics_address;     // HOST:PORT, or empty for none.
  SessionLogSettings session_log;  // Of a seeder.
};

class RoleProcess {
 public:
  explicit RoleProcess(const RoleConfig& config, Duration poll_interval = {});

  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  // Null without an events file.
  [[nodiscard]] EventLog* get_event_log() { return event_log_ ? &*event_log_ : nullptr; }

  // The configuration for the role's node. Its events go to `handle_event`, by default handle_common_event.
  NodeHostConfig make_host_config(EventHandler handle_event = {});
  // Logs a LogEvent, writes the publisher's and the seeder's events, and ends the run at a FinishedEvent.
  void handle_common_event(const Event& event);
  // Ends the run. If `error` is not empty, it is logged and the run fails.
  void finish_run(const std::string& error = {});

  // Calls `begin_shutdown` after SIGTERM or SIGINT, and `prepare_reload` after SIGHUP. Returns whether the run
  // succeeded and all events were written.
  bool run_until_finished(const Callback& begin_shutdown, SnapshotFunction take_snapshot,
                          ReloadFunction prepare_reload = {});

 private:
  NodeHostConfig host_config_;
  EventLoop loop_;
  SnapshotFunction take_snapshot_;
  std::optional<MonitorServer> monitor_;
  std::optional<EventLog> event_log_;
  bool has_failed_ = false;
};

// Logs the address of a publisher or seeder, with a warning if the kernel limits its buffers.
void log_server_socket(const UdpSocket& socket);

}  // namespace braidcast
