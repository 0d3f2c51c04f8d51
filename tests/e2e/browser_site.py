"""Serves the browser viewer's files, and opens them in Chromium, Firefox or WebKitGTK."""
import functools
import http.server
import json
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.parse
from pathlib import Path

from browser_link import get_relay_host
from processes import REPOSITORY, allocate_address, allocate_port, run_braidcast

BROWSERS = ["chromium", "firefox"]
SITE_DIRECTORY = REPOSITORY / "build-browser" / "site"
RECORDER_FILE_NAMES = ["browser_recorder.html", "ordered_post.js"]
CHROMIUM_FLAGS = ["headless", "disable-gpu", "no-first-run", "disable-background-networking", "disable-sync",
                  "disable-component-update", "no-proxy-server", "disable-popup-blocking",
                  "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"]
# Without name resolution, Firefox contacts none of its maker's services.
FIREFOX_PREFERENCES = {"network.dns.disabled": True, "network.trr.mode": 5, "network.proxy.type": 0,
                       "network.connectivity-service.enabled": False, "network.captive-portal-service.enabled": False,
                       "dom.disable_open_during_load": False, "datareporting.policy.dataSubmissionEnabled": False,
                       "browser.aboutwelcome.enabled": False, "browser.preonboarding.enabled": False,
                       "termsofuse.bypassNotification": True}


class SiteHandler(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        del self.headers["If-Modified-Since"]  # Its resolution of 1 s would hide a second change within that second.
        time.sleep(self.server.response_delay_s)
        if statuses := self.server.error_statuses.get(self.path):
            if status := statuses.pop():
                self.send_error(status)
            return
        super().do_GET()

    def do_HEAD(self):
        if self.server.is_reachable:
            time.sleep(self.server.response_delay_s)
            super().do_HEAD()

    def do_POST(self):
        size, number = int(self.headers["Content-Length"]), self.headers["Event-Number"]
        body = self.rfile.read(size)
        if len(body) == size and (not number or self.server.event_numbers.get(self.path) != number):
            self.server.event_numbers[self.path] = number
            with open(self.server.browsers[self.path[1:]].events_path, "ab") as events_file:
                events_file.write(body + b"\n")
        self.send_response(204)
        self.end_headers()

    def log_request(self, *_):
        self.server.request_log.append(f"{self.requestline}\n{self.headers}")


class Site(http.server.ThreadingHTTPServer):
    request_queue_size = 64
    response_delay_s = 0
    is_reachable = True  # For the player. The recorder's events always arrive.

    def __init__(self, deployment):
        self.deployment = deployment
        self.directory = deployment.directory / "site"
        self.directory.mkdir()
        for path in [*SITE_DIRECTORY.iterdir(), *map(Path(__file__).with_name, RECORDER_FILE_NAMES)]:
            (self.directory / path.name).symlink_to(path)
        super().__init__(("127.0.0.1", 0), functools.partial(SiteHandler, directory=self.directory))
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.browsers = {}
        self.event_numbers = {}  # The latest, by path.
        self.request_log = []
        self.error_statuses = {}  # By path, for its next GET requests. Status 0 closes the connection.
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def write_config(self, seeder_addresses, *arguments):
        result = run_braidcast("page-config", "--key", self.deployment.seeder_key_path, "--seeders", seeder_addresses,
                               *arguments, check=True)
        (self.directory / "braidcast.json").write_text(result.stdout)

    def write_websocket_config(self, seeders, *arguments):
        self.write_config(",".join(seeder.public_address for seeder in seeders), "--websocket-urls",
                          ",".join(seeder.websocket_url for seeder in seeders), *arguments)

    def interrupt_link(self, duration_s):
        """Requires start_seeders_behind_link."""
        self.is_reachable = False
        self.deployment.link.send_signal(signal.SIGUSR1)
        time.sleep(duration_s)
        self.deployment.link.send_signal(signal.SIGUSR2)
        self.is_reachable = True

    def start_browser(self, kind, token=None, page="browser_recorder.html", **options):
        """Returns a process whose events are those that `page` posts."""
        profile_directory = self.deployment.make_path_prefix(kind)
        profile_directory.mkdir()
        query = urllib.parse.urlencode({"name": profile_directory.name, **options})
        url = f"{self.url}{page}?{query}#{token or self.deployment.token_path.read_text().strip()}"
        if kind == "chromium":
            flags = [*CHROMIUM_FLAGS, f"user-data-dir={profile_directory}", *["no-sandbox"] * (os.geteuid() == 0)]
            command = ["chromium", *(f"--{flag}" for flag in flags), url]
        elif kind == "webkit":
            [executable] = Path("/usr/lib").glob("*/webkit2gtk-4.1/MiniBrowser")
            display = self.deployment.start_process("display", ["Xvfb", "-displayfd", 1], stdout=subprocess.PIPE)
            command = ["env", f"HOME={profile_directory}", f"DISPLAY=:{int(display.stdout.readline())}",
                       "WEBKIT_DISABLE_COMPOSITING_MODE=1", executable, "--features=+ManagedMediaSource",
                       "--autoplay-policy=allow", url]  # Without a sound device, GStreamer unmutes the element.
        else:
            (profile_directory / "user.js").write_text("".join(
                f'user_pref("{name}", {json.dumps(value)});\n' for name, value in FIREFOX_PREFERENCES.items()))
            command = ["firefox-esr", "--headless", "--no-remote", "--profile", profile_directory, url]
        browser = self.browsers[profile_directory.name] = self.deployment.start_process(kind, command)
        return browser


def start_seeders_behind_link(deployment, count, *arguments, loss=0, rtt_ms=30, downlink_mbps=50, has_peers=False):
    """Each seeder's `public_address` leads through the home link `deployment.link`, which affects only browsers."""
    port_pairs = [(allocate_port(), allocate_port()) for _ in range(count)]
    deployment.link = deployment.start_process("link", [
        sys.executable, Path(__file__).with_name("browser_link.py"), loss, rtt_ms, downlink_mbps,
        *(f"{relay_port}:{port}" for relay_port, port in port_pairs)])
    deployment.link.wait_for_log("relaying")
    arguments += ("--peers", f"127.0.0.1:{port_pairs[0][1]}") * has_peers
    return [start_relayed_seeder(deployment, f"127.0.0.1:{port}", f"127.0.0.1:{relay_port}", *arguments)
            for relay_port, port in port_pairs]


def start_relayed_seeder(deployment, address, public_address, *arguments):
    """It also accepts WebSockets, which a page uses only after write_websocket_config."""
    relay_port = int(public_address.split(":")[1])
    websocket_host = f"{get_relay_host(relay_port)}:{relay_port}"
    seeder = deployment.start_seeder("--advertise", public_address, "--websocket-listen", address, "--websocket-host",
                                     websocket_host, *arguments, address=address)
    seeder.public_address, seeder.websocket_url = public_address, f"ws://{websocket_host}"
    return seeder


def start_websocket_seeder(deployment, *arguments, address=None):
    address = address or allocate_address()
    seeder = deployment.start_seeder("--websocket-listen", address, *arguments, address=address)
    seeder.public_address, seeder.websocket_url = address, f"ws://{address}"
    return seeder
