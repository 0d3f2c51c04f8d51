#include <CLI/CLI.hpp>
#include <cstdlib>
#include <random>

#include "cli/decimal_option.h"
#include "cli/role_options.h"
#include "cli/scenario_options.h"
#include "common/error.h"
#include "runtime/address/socket_address.h"
#include "runtime/logging/log.h"
#include "runtime/loop/core_count.h"
#include "runtime/udp/udp_socket.h"
#include "testbed/lab/host_merge.h"
#include "testbed/lab/records_file.h"
#include "testbed/lab/supervisor.h"
#include "testbed/lab/worker.h"
#include "testbed/report/file_io.h"
#include "testbed/scenario/trace_files.h"

namespace braidcast {
namespace {

// Below the ephemeral ports, which the viewers use.
constexpr int kDefaultBasePort = 9000;
// The seeders register with the publisher in this time.
constexpr Duration kLocalStartDelay = 3s;
constexpr Duration kProcessStartDuration = 20ms;
constexpr Duration kMaxStartDelay = 24h;

struct LabOptions {
  ScenarioOptions scenario;
  std::vector<std::string> hosts;
  int host_index = -1;
  std::int64_t start_time_ms = 0;
  std::string output_directory;
  int base_port = kDefaultBasePort;
  int clock_tolerance_ms = 50;
  int poll_interval_ms = -1;
  int max_packets_per_datagram = kMaxBurstPacketCount + 1;
  bool has_dedicated_publisher = false;
  bool hashes_all_packets = false;
  bool is_verbose = false;
  SupervisorOptions supervisor;
};

std::vector<Endpoint> resolve_hosts(const std::vector<std::string>& names) {
  std::vector<Endpoint> hosts;
  for (const std::string& name : names) {
    const bool is_ipv6 = name.find(':') != std::string::npos;
    hosts.push_back({resolve_endpoint("--hosts", is_ipv6 ? '[' + name + "]:1" : name + ":1").address});
    if (std::ranges::count(hosts, hosts.back()) > 1) {
      throw UserError("--hosts has two entries with the address of {}; expected one per machine", name);
    }
    if (is_loopback_address(hosts.back()) != is_loopback_address(hosts.front())) {
      throw UserError(
          "--hosts: only one of {} and {} resolves to a loopback address; expected addresses that all hosts can reach",
          names.front(), name);
    }
  }
  return hosts;
}

// As many as the routes to all other hosts carry unfragmented.
int select_packets_per_datagram(const LabPlan& plan, int max_count) {
  std::size_t size = plan.host_count > 1 ? max_count * kPacketSize : 0;
  for (int index = 0; index < plan.host_count; ++index) {
    if (index != plan.host_index)
      size = std::min(size, read_max_payload_size({plan.hosts[index].address, plan.base_port}));
  }
  return std::max(static_cast<int>(size / kPacketSize), 1);
}

void place_on_hosts(const LabOptions& options, const Scenario& scenario, LabPlan& plan) {
  if (std::cmp_greater_equal(options.host_index, options.hosts.size())) {
    throw UserError("--host-index is {}; expected a value below {}, the length of --hosts", options.host_index,
                    options.hosts.size());
  }
  if (options.scenario.has_report_path()) {
    throw UserError(
        "--report or --html is given with --hosts; expected them as options of \"braidcast merge-reports\"");
  }
  const double delay_s = static_cast<double>(options.start_time_ms) / 1000 - to_seconds(read_unix_time());
  if (delay_s < -scenario.duration_s || delay_s > to_seconds(kMaxStartDelay)) {
    throw UserError(
        "--start-time-ms is {}, which is {:.0f} s from now; expected a Unix time in milliseconds within the next day",
        options.start_time_ms, delay_s);
  }
  if (delay_s < 0) log_warning("--start-time-ms was {:.1f} s ago; this host joins the run late", -delay_s);
  plan.hosts = resolve_hosts(options.hosts);
  plan.host_count = static_cast<int>(plan.hosts.size());
  plan.host_index = options.host_index;
  plan.packets_per_datagram = select_packets_per_datagram(plan, options.max_packets_per_datagram);
  plan.start_unix_time = std::chrono::milliseconds{options.start_time_ms};
  plan.clock_tolerance = std::chrono::milliseconds{options.clock_tolerance_ms};
}

// Each run takes a random loopback address, so that several can use the same ports at once.
void place_on_loopback(const Scenario& scenario, LabPlan& plan) {
  std::random_device random;
  plan.hosts = {Endpoint::from_ipv4(std::uniform_int_distribution<std::uint32_t>(0x7F010000, 0x7FFEFFFF)(random), 0)};
  plan.start_unix_time = read_unix_time() + kLocalStartDelay;
  for (const SeederGroup& group : scenario.seeders) plan.start_unix_time += kProcessStartDuration * group.count;
}

// Wakeups are most of a lightly loaded process's cost, so a machine with few cores for its share polls less often.
Duration select_poll_interval(const Scenario& scenario, int host_count) {
  constexpr double kSeedersPerCoreAndMillisecond = 4;
  constexpr double kViewersPerCoreAndMillisecond = 12.5;
  double core_milliseconds = 0;
  for (const SeederGroup& group : scenario.seeders) core_milliseconds += group.count / kSeedersPerCoreAndMillisecond;
  for (const ViewerGroup& group : scenario.viewers) core_milliseconds += group.count / kViewersPerCoreAndMillisecond;
  return std::clamp<Duration>(from_milliseconds(core_milliseconds / host_count / count_usable_cores()), 1ms, 8ms);
}

void reject_repeated_run(const std::filesystem::path& records_path, const LabPlan& plan) {
  try {
    const HostRecords records = read_records_file(records_path);
    if (records.plan.start_unix_time != plan.start_unix_time || records.end_time <= 0s) return;
  } catch (const UserError&) {
    return;  // It is missing or damaged.
  }
  throw UserError("{} has records of this run, which a restart would replace; expected another --start-time-ms",
                  records_path.string());
}

int run_lab_command(LabOptions& options) {
  const Scenario scenario = options.scenario.load_scenario();
  const auto has_cpu_limit = [](const SeederGroup& group) { return group.cpu.cores.has_value(); };
  if (scenario.publisher_cpu.cores || std::ranges::any_of(scenario.seeders, has_cpu_limit)) {
    log_warning("lab uses real CPUs, so it ignores cpu_cores, the keys that require it, and set_cpu faults");
  }
  const std::filesystem::path scenario_path = options.scenario.get_scenario_path();
  LabPlan plan{.scenario_name = scenario.name,
               .scenario_text = read_file(scenario_path),
               .trace_texts = read_trace_files(scenario, scenario_path.parent_path()),
               .overrides = options.scenario.get_overrides(),
               .base_port = static_cast<std::uint16_t>(options.base_port),
               .has_dedicated_publisher = options.has_dedicated_publisher,
               .hashes_all_packets = options.hashes_all_packets,
               .is_verbose = options.is_verbose};
  options.hosts.empty() ? place_on_loopback(scenario, plan) : place_on_hosts(options, scenario, plan);
  plan.poll_interval =
      options.poll_interval_ms >= 0 ? options.poll_interval_ms * 1ms : select_poll_interval(scenario, plan.host_count);
  const LabLayout layout(std::move(plan));
  if (!options.output_directory.empty()) {
    std::error_code error;
    std::filesystem::create_directories(options.output_directory, error);
    if (error) throw UserError("--output-directory {}: {}", options.output_directory, error.message());
    options.supervisor.records_path = get_records_path(options.output_directory, layout.get_plan().host_index);
    reject_repeated_run(options.supervisor.records_path, layout.get_plan());
    write_records_file(options.supervisor.records_path, {.plan = layout.get_plan()});
  }

  // The workers inherit this. A viewer's state is cold at each wakeup, so a heap in huge pages saves 13% of its CPU
  // time.
  setenv("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=16777216", /*replace=*/0);
  HostRecords host = run_host(layout, options.supervisor);
  if (options.hosts.empty()) return options.scenario.write_results(merge_host_records({std::move(host)}));
  log_info("wrote {}; check the run with \"braidcast merge-reports\"", options.supervisor.records_path.string());
  return host.is_complete && host.failures.empty() ? kExitSuccess : kExitFailure;
}

}  // namespace

CommandRunner configure_lab_command(CLI::App& parser) {
  const auto options = std::make_shared<LabOptions>();
  options->scenario.add_options(parser);
  add_number_option(parser, "--viewer-processes", options->supervisor.viewer_process_count, 1, 1024,
                    "Default: one per 250 viewers, up to one per core");
  add_number_option(parser, "--base-port", options->base_port, 1, int{UINT16_MAX},
                    "The publisher's UDP port; seeders use those from 2 above it");
  add_number_option(parser, "--poll-interval-ms", options->poll_interval_ms, 0, 10,
                    "Time resolution; default: 1 to 8, by the nodes per core");
  parser.add_flag("--hash-all-packets", options->hashes_all_packets,
                  "Every viewer hashes every packet; default: it compares it with its process's verified copy");
  parser.add_flag("--verbose", options->is_verbose, "Print every node's log messages");

  CLI::Option* hosts =
      add_address_list_option(parser, "--hosts", options->hosts, "All machines, in the same order on each");
  CLI::Option* host_index =
      add_number_option(parser, "--host-index", options->host_index, 0, 1'000'000, "This machine's index in --hosts");
  CLI::Option* start_time =
      parser.add_option("--start-time-ms", options->start_time_ms, "Unix time at which the stream starts")
          ->transform(remove_leading_zeros);
  CLI::Option* directory =
      parser.add_option("--output-directory", options->output_directory, "For this machine's records file");
  CLI::Option* tolerance = add_number_option(parser, "--clock-tolerance-ms", options->clock_tolerance_ms, 0, 1000,
                                             "Largest difference between the machines' clocks");
  CLI::Option* dedicated =
      add_constrained_flag(parser, "--dedicated-publisher", options->has_dedicated_publisher,
                           "The first host, and the second with a standby, run no seeder and no viewer");
  CLI::Option* packet_count = add_number_option(
      parser, "--max-packets-per-datagram", options->max_packets_per_datagram, 1, kMaxBurstPacketCount + 1,
      "A burst crosses the network in jumbo datagrams as far as the MTU allows; 1 turns that off");
  hosts->type_name("HOST,")->needs(host_index, start_time, directory);
  start_time->type_name("T");
  directory->type_name("DIR");
  for (CLI::Option* option : {host_index, start_time, tolerance, dedicated, packet_count}) option->needs(hosts);
  for (CLI::Option* option : {hosts, host_index, start_time, directory, tolerance, dedicated, packet_count})
    option->group("Several machines");
  parser.footer(
      "The exit status is 0 if every promise and every limit of the scenario held, 1 if one did not, and 2 on a usage\n"
      "error. With --hosts it is 0 if this machine ran its share to the end, and \"braidcast merge-reports\" judges "
      "the run.");
  return [options] { return run_lab_command(*options); };
}

CommandRunner configure_lab_worker_command(CLI::App& /*parser*/) {
  return [] {
    run_worker();
    return kExitSuccess;
  };
}

}  // namespace braidcast
