"""A pool in several sites whose seeders share a part of one core, and its browsers, on one loopback device."""

import argparse
import sys
import time
from pathlib import Path

from harness.sandbox import Process, Sandbox, format_options, run_command, sleep_for
from harness.stream import make_tool_command
from stress.deployment import Audience

HOST = "127.0.0.1"
FIRST_INPUT_PORT, FIRST_PUBLISHER_PORT, FIRST_SEEDER_PORT = 6980, 6990, 7000
FIRST_VIEWER_HOST = "127.1.0.1"  # Seeders limit the handshakes of each address.
PUBLISHER_COUNT = 2
UNLIMITED_CAP_MBPS = 100_000
# Preempts the seeders for a part of each millisecond, so that they have a slower core. The argument is their share.
THROTTLE_PROGRAM = """
import sys, time
PERIOD_S, share, end_s = 0.001, float(sys.argv[1]), time.monotonic()
while True:
    time.sleep(share * PERIOD_S)
    now_s = time.monotonic()
    end_s = now_s + min(now_s - end_s, PERIOD_S) * (1 - share) / share
    while time.monotonic() < end_s:
        pass
"""


class BrowserPool(Sandbox):
    """The active publisher and every `site_count`-th seeder, from the first on, are in site 0."""

    def __init__(self, arguments: argparse.Namespace, executable: Path, transport: str, site_count: int) -> None:
        super().__init__()
        self._arguments = arguments
        self._executable = executable
        self._uses_websocket = transport == "websocket"
        self._transport = transport
        self._site_count = site_count
        self._endpoints = [f"{HOST}:{FIRST_SEEDER_PORT + index}" for index in range(arguments.seeders)]
        self._publisher_endpoints = [f"{HOST}:{FIRST_PUBLISHER_PORT + index}" for index in range(PUBLISHER_COUNT)]
        self._key_directory = self.directory / "keys"
        self._certificate_path, self._tls_key_path = self.directory / "tls.pem", self.directory / "tls.key"
        self._publishers: list[Process] = []
        self.seeders: list[Process] = []
        self.throttle: Process | None = None
        self.cpu_share = 1.0

    def start_servers(self) -> None:
        self._namespace = self.create_namespace("browsers")
        run_command(self._executable, "keygen", self._key_directory)
        run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                    "-subj", "/CN=seeder", "-addext", f"subjectAltName=IP:{HOST}", "-keyout", self._tls_key_path,
                    "-out", self._certificate_path)
        cores = self._arguments.load_cores
        start_s = time.monotonic() + 1
        for index, endpoint in enumerate(self._publisher_endpoints):
            port = FIRST_INPUT_PORT + index
            options = format_options(key=self._key_directory / "publisher.key", listen=endpoint, standby=index > 0,
                                     input=f"udp://{HOST}:{port}", state_directory=self._create_state_directory())
            self._publishers.append(self._start_urgent_process([self._executable, "publish", *options], cores))
            self._start_urgent_process(make_tool_command("stream_source", start_s=start_s, udp_port=port), cores)
        self._start_seeders()
        sleep_for(4)

    def set_cpu_share(self, share: float) -> None:
        """Leaves the seeders `share` of their core."""
        if self.throttle:
            self.throttle.kill()
            self.throttle = None
        self.cpu_share = share
        if share < 1:
            self.throttle = self._start_urgent_process([sys.executable, "-I", "-S", "-c", THROTTLE_PROGRAM, share],
                                                       [self._arguments.seeder_core])

    def _start_urgent_process(self, command: list[object], cores: list[int]) -> Process:
        """It preempts the viewers or seeders on its `cores`."""
        return self.start_process(self._namespace, ["chrt", "--fifo", 1, *command], cores=cores)

    def _create_state_directory(self) -> Path:
        path = self.directory / f"{len(self.processes)}-state"
        path.mkdir()
        return path

    def _start_seeders(self) -> None:
        self.seeders = []
        for index, endpoint in enumerate(self._endpoints):
            options = format_options(key=self._key_directory / "seeder.key", listen=endpoint,
                                     publisher=",".join(self._publisher_endpoints), upload_cap_mbps=UNLIMITED_CAP_MBPS,
                                     site=f"site{index % self._site_count}" if self._site_count > 1 else None)
            if self._uses_websocket:
                options += format_options(websocket_listen=endpoint, websocket_host=HOST,
                                          tls_certificate=self._certificate_path, tls_key=self._tls_key_path)
            self.seeders.append(self.start_process(self._namespace, [self._executable, "seed", *options],
                                                   cores=[self._arguments.seeder_core]))

    def restart_seeders(self, downtime_s: float) -> None:
        kill_processes(self.seeders)
        sleep_for(downtime_s)
        self._start_seeders()

    def kill_site(self) -> None:
        kill_processes([self._publishers[0], *self.seeders[::self._site_count]])

    def start_audience(self, viewer_count: int, join_duration_s: float) -> Audience:
        cores = self._arguments.load_cores
        report_path = self.directory / "report.json"
        options = format_options(token_file=self._key_directory / "viewer.token", viewers=viewer_count,
                                 join_rate=viewer_count / join_duration_s, threads=len(cores), duration_s=3600,
                                 first_address=FIRST_VIEWER_HOST, emulate_link=self._arguments.link, report=report_path)
        if self._uses_websocket:
            options += format_options(websocket_urls=",".join(f"wss://{endpoint}" for endpoint in self._endpoints))
        else:
            is_generic = self._transport == "webtransport"
            options += format_options(seeders=",".join(self._endpoints), webtransport=is_generic,
                                      browser=None if is_generic else self._transport)
        command = ["env", f"SSL_CERT_FILE={self._certificate_path}", self._executable, "load", *options]
        process = self.start_process(self._namespace, command, cores=cores)
        process.max_exit_status = 1  # After skips.
        return Audience(process, viewer_count, time.monotonic(), report_path)


def kill_processes(processes: list[Process]) -> None:
    """A process needs its core to exit, so all get the signal before the first is awaited."""
    for process in processes:
        process.popen.kill()
    for process in processes:
        process.kill()
