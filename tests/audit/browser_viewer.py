"""Runs the browser viewer with the interface of `braidcast watch --events FILE`. It needs a private network namespace.

A segment's event also lists the frames that the page got. The exit status is 0 at the stream's end, and 1 on an error.
Each line of standard input names a stream to switch to. The browser accepts the certificate in $SSL_CERT_FILE.
"""

import argparse
import functools
import hashlib
import http.server
import io
import json
import os
import pathlib
import queue
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading

from source_frames import compute_frame_digest, compute_picture_digest

PAGE_PATH = pathlib.Path(__file__).with_name("browser_recorder.html")
POST_SCRIPT_PATH = pathlib.Path(__file__).parent.parent / "e2e" / "ordered_post.js"
FIREFOX_PREFERENCES = {"network.dns.disabled": True, "browser.preonboarding.enabled": False}
messages = queue.SimpleQueue()


class RecordingHandler(http.server.SimpleHTTPRequestHandler):
    event_number = None  # The latest.

    def do_POST(self):
        size, number = int(self.headers["Content-Length"]), self.headers["Event-Number"]
        body = self.rfile.read(size)
        if len(body) == size and number != RecordingHandler.event_number:
            RecordingHandler.event_number = number
            messages.put(body)
        self.send_response(204)
        self.end_headers()

    def do_PUT(self):
        """The page waits for its next switch with this request."""
        name = sys.stdin.buffer.raw.readline()  # The buffer's lock would abort the interpreter at its exit.
        self.send_response(200 if name else 404)
        self.end_headers()
        self.wfile.write(name.strip())

    def do_HEAD(self):
        """The page checks its link with this request, so the reply needs a round trip through the router."""
        try:
            socket.create_connection(self.server.seeder_address, timeout=2).close()
        except ConnectionRefusedError:
            super().do_HEAD()
        except OSError:
            self.close_connection = True

    def log_request(self, *_):
        pass


def write_certificate_overrides(profile_directory):
    """Firefox's exceptions for a self-signed certificate, at the address of every node."""
    certificate = ssl.PEM_cert_to_DER_cert(pathlib.Path(os.environ["SSL_CERT_FILE"]).read_text())
    fingerprint = hashlib.sha256(certificate).digest().hex(":").upper()
    (profile_directory / "cert_override.txt").write_text("".join(
        f"172.28.{index}.2:443:\tOID.2.16.840.1.101.3.4.2.1\t{fingerprint}\t\n" for index in range(256)))


def start_browser(kind, profile_directory, url, has_websocket):
    profile_directory.mkdir()
    if has_websocket:
        write_certificate_overrides(profile_directory)
    (profile_directory / "user.js").write_text("".join(
        f"user_pref({json.dumps(preference)[1:-1]});\n" for preference in FIREFOX_PREFERENCES.items()))
    command = {"firefox": ["firefox-esr", "--no-remote", "--profile", profile_directory],
               "chromium": ["chromium", "--no-sandbox", "--disable-gpu", f"--user-data-dir={profile_directory}",
                            *["--ignore-certificate-errors"] * has_websocket,
                            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 172.28.*"]}[kind]
    return subprocess.Popen([*command, "--headless", url], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                            env={"PATH": os.environ["PATH"], "HOME": profile_directory})


def split_nal_units(sample):
    reader = io.BytesIO(sample)
    while prefix := reader.read(4):
        yield reader.read(int.from_bytes(prefix))


def describe_record(record):
    """Returns event fields for a record of the worker. A frame is (digest, time in seconds, decoder configuration)."""
    data_offset = 8 + struct.unpack_from(">I", record)[0]
    segment, data = json.loads(record[8:data_offset]), record[data_offset:]

    def describe_frames(frames, compute_digest):
        return [(compute_digest(data[slice(*frame["data"])]), frame["time"],
                 bytes(segment["formats"][frame["format"]]["configuration"]).hex()) for frame in frames]

    return {"segment": segment["number"], "duration_ms": segment["duration_ms"], "frames": {
        "video": describe_frames(segment["video_frames"], lambda data: compute_picture_digest(split_nal_units(data))),
        "audio": describe_frames([frame for track in segment["audio_tracks"] for frame in track["frames"]],
                                 compute_frame_digest)}}


def write_messages(events_file):
    """Returns the exit status."""
    while message := messages.get():
        line, record = message.split(b"\n", 1)
        event = json.loads(line)
        if event["event"] in ("played", "skipped", "gap", "switched", "preroll", "live_delay", "programtime"):
            print(json.dumps((describe_record(record) if record else {}) | event), file=events_file, flush=True)
        else:
            print(line.decode(), file=sys.stderr)
        if event["event"] in ("ended", "error"):
            return int(event["event"] == "error")
    return 0


def run_viewer(arguments):
    site_directory = arguments.events.with_suffix(".site")
    site_directory.mkdir()
    for path in [*arguments.browser_directory.iterdir(), PAGE_PATH, POST_SCRIPT_PATH]:
        (site_directory / path.name).symlink_to(path.resolve())
    config = json.loads(arguments.config)
    (site_directory / "options.json").write_text(json.dumps(
        {"token": arguments.token_file.read_text().strip(), "config": config, "stream": arguments.stream}))
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0),
                                             functools.partial(RecordingHandler, directory=site_directory))
    server.seeder_address = tuple(config["seeders"][0].split(":"))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    signal.signal(signal.SIGTERM, lambda *_: messages.put(None))
    browser = start_browser(arguments.kind, arguments.events.with_suffix(".profile"),
                            f"http://127.0.0.1:{server.server_port}/{PAGE_PATH.name}", "websocket_urls" in config)
    with arguments.events.open("w") as events_file:
        exit_status = write_messages(events_file)
    browser.terminate()
    return exit_status


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["chromium", "firefox"])
    parser.add_argument("--config", required=True, help="the output of `braidcast page-config`")
    parser.add_argument("--stream", default="")
    for option in ("--browser-directory", "--token-file", "--events"):
        parser.add_argument(option, type=pathlib.Path, required=True)
    # The interpreter's finalization can crash while the server's threads run.
    os._exit(run_viewer(parser.parse_args()))
