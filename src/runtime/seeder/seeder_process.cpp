#include "runtime/seeder/seeder_process.h"

#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/monitoring/role_metrics.h"
#include "runtime/seeder/serving_threads.h"

namespace braidcast {

bool run_seeder(const RoleConfig& role, SeederConfig config, int thread_count, const SeederAddressNames& names) {
  if (role.host.make_decorator && thread_count > 1) {
    throw UserError("--threads is {}; expected 1 with an emulated link", thread_count);
  }
  RoleProcess process(role, kBusyPollInterval);
  NodeHostConfig host_config = process.make_host_config();
  host_config.socket.uses_gro = false;  // See ServingThreads. A seeder receives only one stream.
  host_config.socket.uses_timestamps = true;
  host_config.has_receive_queues = true;
  NodeHost host(process.get_loop(), host_config);
  log_server_socket(*host.get_socket());

  config.entropy = generate_secret();
  config.unix_time_offset = read_unix_time_offset();
  Seeder seeder(config, host.get_node_output());
  const int used_thread_count = limit_serving_thread_count(thread_count, config.upload_cap);
  if (used_thread_count < thread_count) {
    log_info("using {} of --threads {}, because --upload-cap-mbps {} is too small to divide further", used_thread_count,
             thread_count, config.upload_cap.to_mbps());
  }
  ServingThreads threads(host, host_config.socket, seeder, config, used_thread_count);
  host.attach_node(threads);
  SeederAddressUpdater address_updater(host, seeder, config, names);

  const auto take_snapshot = [&] {
    SeederStatistics statistics = seeder.get_statistics();
    statistics.server = threads.get_server_statistics();
    return make_seeder_snapshot(statistics, threads.get_socket_statistics());
  };
  return process.run_until_finished([&] { host.begin_shutdown(); }, take_snapshot);
}

}  // namespace braidcast
