"""Real `braidcast seed` processes, and `braidcast load` viewers that verify every byte."""

import math
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from fanout.testbed import BACKEND_ARGUMENTS, SERVER_HOST, Deployment, Testbed, create_deployment, split_viewers
from harness.environment import get_braidcast_path
from harness.pool import STARTUP_TIME_S, Pool
from harness.sandbox import Namespace, format_options, sleep_for

UNLIMITED_CAP_MBPS = 100_000
FIRST_METRICS_PORT = 9710
FIRST_USER_ID = 61184  # Of systemd's dynamic users.
HUGE_PAGE_PREFIX = ["env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"]  # Saves a tenth of the time of `load`.
# The viewer links of scenarios/match.toml, emulated inside `load`.
MATCH_ARGUMENTS = ["--emulate-link", "downlink_mbps=[12,100],loss_percent=[0,10],rtt_ms=[20,280],path_rtt_ms=[0,20],"
                   "jitter_ms=[0,10]"]
CLEAN_ARGUMENTS = ["--emulate-link", "downlink_mbps=50,rtt_ms=40"]


def make_service_prefix(user_id: int) -> list[str]:
    """Returns a command prefix that drops CAP_IPC_LOCK, so that RLIMIT_MEMLOCK limits MSG_ZEROCOPY as in the service.

    CAP_NET_ADMIN replaces the machine-wide sysctls of docs/deployment.md, and CAP_DAC_READ_SEARCH replaces
    LoadCredential. The kernel counts locked memory for each user.
    """
    capabilities = "+net_admin,+dac_read_search"
    return ["setpriv", *format_options(reuid=user_id, regid=user_id, clear_groups=True, inh_caps=capabilities,
                                       ambient_caps=capabilities)]


def start_pool(testbed: Testbed, core_sets: Sequence[Sequence[int]], upload_cap_mbps: float,
               uses_websocket: bool = False, executables: Sequence[Path] = ()) -> Pool:
    """Starts one seeder on each of `core_sets`, and waits until the stream is being published.

    If `executables` is not empty, the seeders run them in round-robin order.
    """
    arguments = testbed.arguments
    executable = get_braidcast_path(arguments)
    pool = Pool(testbed, testbed.server, executable, SERVER_HOST, time.monotonic() + STARTUP_TIME_S,
                testbed.client_cores, uses_websocket,
                publish_arguments=arguments.publish_arguments)
    seed_arguments = BACKEND_ARGUMENTS[arguments.backend] + arguments.seed_arguments
    for port, cores in enumerate(core_sets, FIRST_METRICS_PORT):
        pool.start_seeder(SERVER_HOST, upload_cap_mbps, len(cores), cores,
                          ["--metrics", f"127.0.0.1:{port}", *seed_arguments],
                          [] if arguments.privileged else make_service_prefix(FIRST_USER_ID + len(pool.seeders)),
                          executables[len(pool.seeders) % len(executables)] if executables else None)
    sleep_for(STARTUP_TIME_S + 1)
    return pool


def read_metrics(testbed: Testbed, seeder_index: int = 0) -> dict[str, float]:
    url = f"127.0.0.1:{FIRST_METRICS_PORT + seeder_index}/metrics"
    text = testbed.server.run_command("curl", "--silent", "--noproxy", "*", url)
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in text.splitlines() if line[0] != "#")}


def read_packet_counts(testbed: Testbed) -> list[float]:
    """Returns the first seeder's media packets sent over 20 ms late, all of them, and its failed sends."""
    values = read_metrics(testbed)
    names = "server_late_media_packets", "server_media_packets", "socket_send_errors"
    return [values[f"braidcast_{name}_total"] for name in names]


def start_load(testbed: Testbed, pool: Pool, viewer_count: int, load_arguments: Sequence[str] = (),
               networks: Mapping[int, tuple[Namespace, str]] | None = None) -> Deployment:
    """`networks` is the result of start_access_links."""
    deployment = create_deployment(testbed.arguments.join_s + testbed.arguments.settling_s)
    deployment.servers = pool.seeders
    duration_s = math.ceil(deployment.window_start_s + testbed.arguments.duration_s - time.monotonic()) + 1
    for core, viewers in split_viewers(viewer_count, testbed.client_cores):
        deployment.report_paths.append(testbed.directory / f"report-{core}.json")
        namespace, first_host = networks[core] if networks else (testbed.client, None)
        options = format_options(viewers=len(viewers), threads=1, duration_s=duration_s, first_address=first_host,
                                 join_rate=len(viewers) / testbed.arguments.join_s, report=deployment.report_paths[-1])
        deployment.clients.append(pool.start_viewer(
            namespace, "load", [*options, *load_arguments, *testbed.arguments.load_arguments], [core],
            prefix=HUGE_PAGE_PREFIX))
        deployment.clients[-1].max_exit_status = 1  # A violated promise, which the report counts.
    return deployment


def list_core_sets(testbed: Testbed) -> list[list[int]]:
    """A viewer needs several seeders, so by default all of them share the server cores."""
    if testbed.arguments.seeder_per_core:
        return [[core] for core in testbed.server_cores]
    return [testbed.server_cores for _ in range(testbed.arguments.seeders)]


def start_braidcast(testbed: Testbed, viewer_count: int, load_arguments: Sequence[str] = ()) -> Deployment:
    pool = start_pool(testbed, list_core_sets(testbed), UNLIMITED_CAP_MBPS)
    return start_load(testbed, pool, viewer_count, load_arguments)
