"""Runs the real commands, one network namespace each, and records what crosses their boundaries."""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import hashlib
import json
import math
import os
import pathlib
import re
import signal
import subprocess
import sys
import threading
import time

from capture import Capture
from client import Client
from encoder import LOOP_CLIP_NAME, Feed, start_live_encoder
from hls_player import HTTP_PORT, ORIGIN_SECRET, record_playlists, send_request
from media import restore_browser_output
from network import Network
from record import FEED_DATAGRAM_SIZE, SOURCE_BIT_RATE, SOURCE_SIZE, TS_PACKET_SIZE, Record, Run

PORT = 7000
WEBSOCKET_PORT = 443
MAX_NODE_COUNT = 32
BROWSER_START_TIMEOUT_S = 60
MONITOR_INTERVAL_S = 0.1
MIN_RECORDED_DELAY_S = 0.02
MIN_RECORDED_RTNL_WAIT_S = 1
CLOCK_LIBRARY_NAME = "wall_clock_offset.so"  # Beside the executable, like the next.
BROWSER_DIRECTORY_NAME = "site"


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Process:
    def __init__(self, run, popen, path_prefix, clock_offset_s):
        self.run, self.popen, self.path_prefix, self.clock_offset_s = run, popen, path_prefix, clock_offset_s
        self.run_queue_times_s = {}
        self.reading_event = threading.Event()
        self.reading_event.set()
        self.chunks = []

    def read_output(self):
        """Acts as the player."""
        descriptor = self.popen.stdout.fileno()
        fcntl.fcntl(descriptor, fcntl.F_SETPIPE_SZ, 2**20)
        byte_count = 0
        while self.reading_event.wait() and (chunk := os.read(descriptor, 2**20)):
            byte_count += len(chunk)
            self.run.output_times.append((byte_count, time.time()))
            self.chunks.append(chunk)

    def sample_resources(self):
        """Updates the peak memory, and returns the longest that a thread waited for a CPU since the last call."""
        directory = pathlib.Path(f"/proc/{self.popen.pid}")
        if match := re.search(r"VmHWM:\s*(\d+)", (directory / "status").read_text()):
            self.run.peak_memory_mb = int(match[1]) * 1024 / 1e6
        previous_times_s, self.run_queue_times_s = self.run_queue_times_s, {}
        for thread_id in os.listdir(directory / "task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError), \
                    open(f"{directory}/task/{thread_id}/schedstat", "rb", buffering=0) as file:
                self.run_queue_times_s[thread_id] = int(file.read(64).split()[1]) / 1e9
        return max((total_s - previous_times_s.get(thread_id, total_s)
                    for thread_id, total_s in self.run_queue_times_s.items()), default=0)

    def read_files(self):
        self.run.output = b"".join(self.chunks)
        self.run.log = pathlib.Path(f"{self.path_prefix}.log").read_text()
        events_path = pathlib.Path(f"{self.path_prefix}.events")
        if events_path.exists():
            self.run.events = [json.loads(line) for line in events_path.read_text().splitlines()]
        # A gap has the number of the segment that it precedes, and becomes a field of that segment's event.
        gaps = {event["segment"]: event for event in self.run.get_events("gap")}
        self.run.events = [event | {"gap": gaps.get(event.get("segment"))} for event in self.run.events
                           if event["event"] != "gap"]
        for event in self.run.events:
            event["duration_s"] = event.get("duration_ms", 1000) / 1000
            for field in ("time", "ingest_time"):
                if f"{field}_ms" in event:
                    event[field] = event[f"{field}_ms"] / 1000 - self.clock_offset_s
        self.run.delay_changes, self.run.positions = map(self.run.get_events, ("live_delay", "programtime"))
        self.run.events = [event for event in self.run.events if event["event"] not in ("live_delay", "programtime")]


class Deployment:
    def __init__(self, executable, directory, generator):
        self.executable, self.directory, self.generator = executable, directory, generator
        self.capture = Capture()
        self.network = Network()
        self.record = Record()
        self.select_source("keyframes_1s")
        self.feeds = {}
        self.has_live_encoder = False
        self.browser_kinds = {}  # By the names of the viewers that run in a browser.
        self.processes = []
        self.launch_settings = {}
        self.is_recording = True
        self.has_finished = False  # Whether the publishers have exited too.
        self.keys = directory / "keys"
        subprocess.run([executable, "keygen", self.keys], check=True, capture_output=True)
        self.token_path = self.keys / "viewer.token"
        self.certificate_path = None  # With one, seeders accept WebSocket.
        self.record.secrets = [path.read_text().strip().split(".")[-1] for path in self.keys.iterdir()]
        self.monitor = threading.Thread(target=self.monitor_processes, daemon=True)
        self.monitor.start()
        start_thread(self.monitor_rtnl_lock)

    def select_source(self, *encoder_names, duration_s=None):
        """A stream with a duration ends by itself."""
        source = b"".join(self.executable.with_name(f"{name}.ts").read_bytes() for name in encoder_names)
        size = duration_s and duration_s * SOURCE_BIT_RATE // 8 // TS_PACKET_SIZE * TS_PACKET_SIZE
        self.record.source = source[:size]

    def select_loop(self):
        """The encoder sends one clip again and again, with the same bytes and timestamps."""
        clip = self.executable.with_name(LOOP_CLIP_NAME).read_bytes()
        self.record.loop_size = len(clip)
        self.record.source = (clip * (SOURCE_SIZE // len(clip) + 1))[:SOURCE_SIZE]

    def enable_websocket(self):
        self.certificate_path = self.directory / "tls.pem"
        addresses = ",".join(f"IP:172.28.{index}.2" for index in range(MAX_NODE_COUNT))
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", "/CN=seeder", "-addext", f"subjectAltName={addresses}", "-keyout",
                        self.directory / "tls.key", "-out", self.certificate_path], check=True, capture_output=True)
        os.environ["SSL_CERT_FILE"] = str(self.certificate_path)

    def get_websocket_arguments(self, bootstrap_names):
        return ["--websocket-urls",
                ",".join(f"wss://{self.network.get_address(name)}:{WEBSOCKET_PORT}" for name in bootstrap_names)]

    def expect_completion(self, names):
        for name in names:
            run = self.get_process(name).run
            run.expected_status, run.expects_whole_source = 0, True

    def set_clock_offset(self, name, clock_offset_s):
        """Applies from the node's next start."""
        role, arguments, _, run_fields = self.launch_settings[name]
        self.launch_settings[name] = (role, arguments, clock_offset_s, run_fields)

    def get_names(self, role):
        return [name for name, settings in self.launch_settings.items() if settings[0] == role]

    def get_process(self, name):
        return next(process for process in reversed(self.processes) if process.run.name == name)

    def get_endpoint(self, name):
        if name not in self.network.names:
            self.network.add_node(name)
        return f"{self.network.get_address(name)}:{PORT}"

    def add_node(self, name, role, arguments, clock_offset_s=0, **run_fields):
        self.get_endpoint(name)
        self.launch_settings[name] = (role, arguments, clock_offset_s, run_fields)
        self.start_process(name)

    def start_process(self, name):
        role, arguments, clock_offset_s, run_fields = self.launch_settings[name]
        path_prefix = self.directory / f"{name}.{sum(run.name == name for run in self.record.runs)}"
        # Every process has its own monotonic clock offset, as on separate machines.
        uptime_offset_s = self.generator.randrange(10**6)
        command = [*self.network.get_command_prefix(name), "unshare", "--time", "--monotonic", uptime_offset_s,
                   "--boottime", uptime_offset_s]
        if clock_offset_s:
            command += ["env", f"LD_PRELOAD={self.executable.with_name(CLOCK_LIBRARY_NAME)}",
                        f"WALL_CLOCK_OFFSET_S={clock_offset_s}"]
        if run_fields.get("is_browser"):
            command += [sys.executable, pathlib.Path(__file__).with_name("browser_viewer.py"), *arguments]
        else:
            command += [self.executable, "watch" if role == "origin" else role, *arguments]
        if role not in ("load", "origin"):
            command += ["--events", f"{path_prefix}.events"]
        state_directory = self.directory / f"{name}.state"
        state_directory.mkdir(exist_ok=True)
        run = Run(name, role, time.time(), **run_fields)
        with open(f"{path_prefix}.log", "w") as log_file:
            popen = subprocess.Popen(map(str, command), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log_file,
                                     process_group=0, env=os.environ | {"STATE_DIRECTORY": str(state_directory)})
        if name in self.feeds:
            self.feeds[name].attach_process(popen)
        process = Process(run, popen, path_prefix, clock_offset_s)
        self.record.runs.append(run)
        self.processes.append(process)
        start_thread(process.read_output)

    def add_publisher(self, name, *arguments, transport, clock_offset_s=0, feed_lag_s=0.0, encoder_index=0, stream=""):
        endpoint = self.get_endpoint(name)
        key_path = self.keys / f"{stream.replace('/', '_') or 'publisher'}.key"
        if not key_path.exists():
            subprocess.run([self.executable, "stream-key", "--key", self.keys / "publisher.key", "--stream", stream,
                            "--output", key_path], check=True, capture_output=True)
            self.record.secrets.append(key_path.read_text().strip().split(".")[-1])
        if transport == "file":
            input_argument = self.directory / "input.ts"
            input_argument.write_bytes(self.record.source)
            self.record.is_file_input = True
        else:
            feed = self.feeds[name] = Feed(transport, self.network.get_address(name), feed_lag_s, encoder_index,
                                           self.has_live_encoder)
            input_argument, feed_lag_s = feed.input_argument, feed.delay_s
        self.add_node(name, "publish", ["--key", key_path, "--listen", endpoint, "--input", input_argument, *arguments],
                      clock_offset_s, cap_mbps=1000, feed_lag_s=feed_lag_s, stream=stream)

    def add_seeder(self, name, cap_mbps, *arguments, site=""):
        arguments += ("--site", site) if site else ()
        if not self.record.stream_names:
            arguments += ("--publisher", ",".join(map(self.get_endpoint, self.get_names("publish"))))
        endpoint, address = self.get_endpoint(name), self.network.get_address(name)
        if self.certificate_path:
            arguments += ("--websocket-listen", f"{address}:{WEBSOCKET_PORT}", "--websocket-host", address,
                          "--tls-certificate", self.certificate_path, "--tls-key", self.directory / "tls.key")
        self.add_node(name, "seed", ["--key", self.keys / "seeder.key", "--listen", endpoint, "--upload-cap-mbps",
                                     cap_mbps, *arguments], cap_mbps=cap_mbps, site=site)

    def get_viewer_arguments(self, bootstrap_names, token_path=None, stream=""):
        return ["--token-file", token_path or self.token_path, *(["--stream", stream] if stream else []), "--seeders",
                ",".join(map(self.get_endpoint, bootstrap_names))]

    def add_viewer(self, name, bootstrap_names, *arguments, live_delay_s=4, clock_offset_s=0, stream=""):
        if "--live-delay-ms" not in arguments:
            arguments += ("--live-delay-ms", live_delay_s * 1000)
        self.add_node(name, "watch", [*self.get_viewer_arguments(bootstrap_names, stream=stream), "--output", "-",
                                      *arguments], clock_offset_s, live_delay_s=live_delay_s, stream=stream,
                      has_emulated_link="--emulate-link" in arguments or name in self.network.home_links,
                      serves_http="--http" in arguments)

    def get_http_endpoint(self, name):
        self.get_endpoint(name)
        return f"{self.network.get_address(name)}:{HTTP_PORT}"

    def add_origins(self, names, bootstrap_names, *arguments):
        """Starts the origins of one CDN, with a recorded player for each of them and each stream."""
        secret_path = self.directory / "cdn.secret"
        secret_path.write_text(ORIGIN_SECRET)
        for name in names:
            self.add_node(name, "origin", [*self.get_viewer_arguments(bootstrap_names), "--cdn-secret-file",
                                           secret_path, "--cdn-origin", self.get_http_endpoint(name), *arguments])
        self.add_hls_players(names)

    def start_cdn(self, origin_names):
        """Runs nginx with the first configuration of docs/cdn.md, and returns the URL of its playlist."""
        document = (pathlib.Path(__file__).parents[2] / "docs/cdn.md").read_text()
        settings = re.search(r"```nginx\n(.*?)```", document, re.DOTALL)[1]
        for old, new in [("/var/cache/braidcast", self.directory / "cache"), ("SECRET", ORIGIN_SECRET),
                         *zip(["origin1:8081", "origin2:8081"], map(self.get_http_endpoint, origin_names))]:
            settings = settings.replace(old, str(new))
        path = self.directory / "nginx.conf"
        path.write_text(f"user root; daemon off; pid nginx.pid; events {{}} http {{ access_log off; {settings} }}")
        self.get_endpoint("cdn")
        subprocess.Popen([*self.network.get_command_prefix("cdn"), "nginx", "-p", self.directory, "-c", path, "-e",
                          self.directory / "nginx.log"])
        return f"http://{self.network.get_address('cdn')}/stream.m3u8"

    def add_hls_players(self, server_names):
        self.record.hls_groups.append(tuple(server_names))
        for name in server_names:
            for stream in self.record.stream_names or [""]:
                start_thread(record_playlists, self, name, stream)

    def add_browser(self, name, bootstrap_names, home_link=None, token_path=None, stream="", has_udp=True,
                    config_arguments=(), role="watch"):
        """Returns once the page has reached a seeder, or in the role "hls_page", its fallback."""
        self.network.add_node(name, home_link)
        if not has_udp:
            self.network.set_udp_block([name], True)
        websocket_arguments = self.get_websocket_arguments(bootstrap_names) if self.certificate_path else []
        config = subprocess.check_output([self.executable, "page-config", "--key", self.keys / "seeder.key",
                                          "--seeders", ",".join(map(self.get_endpoint, bootstrap_names)),
                                          *websocket_arguments, *config_arguments], text=True)
        self.add_node(name, role, [self.browser_kinds[name], "--config", config, "--token-file",
                                   token_path or self.token_path, "--browser-directory",
                                   self.executable.with_name(BROWSER_DIRECTORY_NAME), "--stream", stream],
                      is_browser=True, stream=stream, has_emulated_link=bool(home_link))
        log_path = pathlib.Path(f"{self.get_process(name).path_prefix}.log")
        while not re.search(r'"state":"(?!connecting|no_seeder)', log_path.read_text()):
            if time.time() > self.get_process(name).run.start + BROWSER_START_TIMEOUT_S:
                raise TimeoutError(f"{name} reached no seeder in {BROWSER_START_TIMEOUT_S} s; see {log_path}")
            time.sleep(MONITOR_INTERVAL_S)
        # The viewer joins with the page's first event, not with the browser's launch.
        self.get_process(name).run.start = int(re.search(r'"time_ms":(\d+)', log_path.read_text())[1]) / 1000
        self.record.browser_launch_time = time.time()
        # Chromium resets the nice value that it inherits, so other work on the machine would starve it.
        os.setpriority(os.PRIO_PGRP, self.get_process(name).popen.pid, os.getpriority(os.PRIO_PROCESS, 0))

    def switch_stream(self, name, stream):
        self.record.switches.append((name, stream))
        if name in self.browser_kinds:
            os.write(self.get_process(name).popen.stdin.fileno(), f"{stream}\n".encode())
        else:
            send_request(self.network.get_address(name), "POST", f"/switch?stream={stream}")

    def add_load(self, viewer_count, *arguments, stream=""):
        self.add_node("load", "load", [*self.get_viewer_arguments(self.get_names("seed")[1:3], stream=stream),
                                       "--viewers", viewer_count, "--duration-s", 600, "--report",
                                       self.directory / "load.json", *arguments], stream=stream)

    def issue_token(self, name, key_path, lifetime_s, *arguments):
        token_path = self.directory / f"{name}.token"
        subprocess.run([self.executable, "token", "--key", key_path, "--expires-in-s", str(lifetime_s), *arguments,
                        "--output", token_path], check=True, capture_output=True)
        return token_path

    def add_refused_viewer(self, name, token_path, token_expiry):
        self.add_node(name, "watch", [*self.get_viewer_arguments(self.get_names("seed"), token_path), "--output", "-"],
                      token_expiry=token_expiry, expected_status=1)

    def connect_client(self, seeder_name, token_path=None):
        token = (token_path or self.keys / "viewer.token").read_text()
        return Client(token, (self.network.get_address(seeder_name), PORT))

    def find_publication(self, age_s):
        """Returns the `published` event whose age is nearest to `age_s`."""
        events = [json.loads(line) for path in self.directory.glob("publisher*.events")
                  for line in path.read_text().splitlines()]
        return min(events, key=lambda event: abs(time.time() - age_s - event["time_ms"] / 1000))

    def probe_holders(self, age_s):
        """Fetches the segment of that age from every seeder. All must be running."""
        publication, probe_time, seeders = self.find_publication(age_s), time.time(), self.get_names("seed")

        def fetch_digest(name):
            content = self.connect_client(name).fetch_segment(publication["segment"], publication["size_bytes"])
            return hashlib.sha256(content).hexdigest()

        with concurrent.futures.ThreadPoolExecutor(len(seeders)) as executor:
            digests = dict(zip(seeders, executor.map(fetch_digest, seeders)))
        self.record.probes.append((probe_time, publication["segment"], digests))

    def start_relay(self, name, seeder_name, behavior):
        command = [*self.network.get_command_prefix(name), sys.executable, pathlib.Path(__file__).with_name("relay.py"),
                   self.network.get_address(seeder_name), PORT, self.generator.randrange(2**32), behavior,
                   self.keys / "viewer.token"]
        return subprocess.Popen(map(str, command))

    def record_live_feed(self):
        """The encoder sends to the publishers by itself, and its copy to the harness becomes the source."""
        pipe = start_live_encoder([feed.output_url for feed in self.feeds.values()])
        source = self.record.source = bytearray()
        while (payload := pipe.read(FEED_DATAGRAM_SIZE)) and not self.has_finished:
            self.record.feed_times.append(time.time())
            source += payload

    def send_feed(self):
        """Sends the constant-rate source in real time, to every publisher, each after its feed lag."""
        if self.has_live_encoder:
            return self.record_live_feed()
        record, start_time = self.record, time.monotonic()
        size = min(len(record.source), SOURCE_SIZE)
        for offset in range(0, size, FEED_DATAGRAM_SIZE):
            if (wait_s := start_time + offset * 8 / SOURCE_BIT_RATE - time.monotonic()) > 0:
                time.sleep(wait_s)
            if not self.is_recording:
                return
            record.feed_times.append(time.time())
            for feed in list(self.feeds.values()):
                start = offset - round(feed.lag_s * SOURCE_BIT_RATE / 8 / FEED_DATAGRAM_SIZE) * FEED_DATAGRAM_SIZE
                if start >= 0:
                    start += feed.encoder_index * SOURCE_SIZE
                    feed.send_payload(record.source[start:start + FEED_DATAGRAM_SIZE])
        for feed in self.feeds.values():
            feed.pipe.close()

    def monitor_processes(self):
        """Records exits, and the scheduling delays that distinguish an overloaded machine from a product fault."""
        while self.is_recording:
            sleep_time = time.time()
            time.sleep(MONITOR_INTERVAL_S)
            delays = {"harness": time.time() - sleep_time - MONITOR_INTERVAL_S}
            for process in list(self.processes):
                if process.popen.poll() is None:
                    delays[process.run.name] = process.sample_resources()
                elif process.run.exit_status is None:
                    process.run.end = min(process.run.end, time.time())
                    process.run.exit_status = process.popen.returncode
            self.record.scheduling_delays += [(time.time(), name, delay_s) for name, delay_s in delays.items()
                                              if delay_s > MIN_RECORDED_DELAY_S]

    def monitor_rtnl_lock(self):
        """A busy machine can hold this lock for seconds. That blocks `ip`, Firefox and the start of an SRT listener."""
        libc = ctypes.CDLL(None)  # socket.if_nameindex would wait with the GIL, and stop the feed and the players.
        libc.if_nameindex.restype = ctypes.POINTER(ctypes.c_byte)
        while self.is_recording:
            start_time = time.time()
            self.record.rtnl_waits.append((start_time, math.inf))  # The wait can outlast the scenario.
            libc.if_freenameindex(libc.if_nameindex())
            self.record.rtnl_waits.pop()
            if time.time() - start_time > MIN_RECORDED_RTNL_WAIT_S:
                self.record.rtnl_waits.append((start_time, time.time()))
            time.sleep(MONITOR_INTERVAL_S)

    def finish_record(self):
        self.record.end = time.time()
        self.is_recording = False
        self.monitor.join()
        for roles in (("watch", "hls_page", "load", "origin"), ("publish", "seed")):
            popens = [process.popen for process in self.processes if process.run.role in roles]
            for popen in popens:
                popen.send_signal(signal.SIGTERM)
            for popen in popens:
                popen.wait(timeout=15)
        self.has_finished = True
        self.record.source = bytes(self.record.source)
        self.record.datagrams, self.record.media_samples = self.capture.stop_capture(self.network.names)
        for process in self.processes:
            process.read_files()
            if process.run.is_browser:
                restore_browser_output(self.record, process.run)
        if "load" in self.launch_settings:
            self.record.load_report = json.loads((self.directory / "load.json").read_text())
        return self.record
