"""Runs real players against `watch --http` and records the frames that they decode."""
import functools
import os
import re
import shutil
import subprocess
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from processes import REPOSITORY, allocate_address, fetch_url, wait_until
from streams import FFMPEG

# With these, a player logs each frame's checksum, and shows it nowhere.
SHOWINFO_OPTIONS = {
    "ffmpeg": ["-nostdin", "-an", "-vf", "showinfo", "-fps_mode", "passthrough", "-f", "null", "-"],
    "mpv": ["--no-config", "--no-ytdl", "--quiet", "--vo=null", "--ao=null",
            "--vf=lavfi=showinfo", "--msg-level=ffmpeg=v"],
}

# Records each frame's presentation time in Unix ms, and the checksum that showinfo gives it: Adler-32 from 0.
RECORD_FRAMES_SCRIPT = """
    window.presentedFrames = [];
    const video = document.querySelector('video');
    const recordFrame = async (now, metadata) => {
      video.requestVideoFrameCallback(recordFrame);
      if (video.readyState < HTMLMediaElement.HAVE_CURRENT_DATA) return;
      const frame = new VideoFrame(video);
      const entry = [performance.timeOrigin + metadata.expectedDisplayTime];
      presentedFrames.push(entry);  // Now, because copies can finish out of order.
      const pixels = new Uint8Array(frame.allocationSize());
      await frame.copyTo(pixels);
      frame.close();
      let [low, high] = [0, 0];
      for (const value of pixels) {
        low = (low + value) % 65521;
        high = (high + low) % 65521;
      }
      entry.push(high * 65536 + low);
    };
    video.requestVideoFrameCallback(recordFrame);
"""


@functools.cache
def get_sample_directory():
    """Generates the streams of tests/support/prepare_samples.sh on first use."""
    return Path(subprocess.check_output([REPOSITORY / "tests" / "support" / "prepare_samples.sh"], text=True).strip())


def parse_frame_checksums(log):
    return [int(checksum, 16) for checksum in re.findall(r" checksum:([0-9A-F]{8}) ", log)]


def compute_frame_checksums(path):
    result = subprocess.run(["ffmpeg", "-i", path, *SHOWINFO_OPTIONS["ffmpeg"]], check=True, capture_output=True)
    return parse_frame_checksums(result.stderr.decode(errors="replace"))


def start_encoder(deployment, path, *output_arguments, **options):
    """Sends a file in real time, as a live encoder would."""
    return deployment.start_process("encoder", [*FFMPEG, "-re", "-i", path, "-c", "copy", *output_arguments], **options)


def start_http_viewer(deployment, *arguments):
    """Returns the viewer, whose `url` is that of its page."""
    address = allocate_address()
    viewer = deployment.start_viewer("--http", address, *arguments)
    viewer.url = f"http://{address}/"
    viewer.wait_for_log(re.escape(viewer.url))
    return viewer


def start_server_viewer(deployment, *arguments):
    """Starts a viewer without --output."""
    defaults = {"--token-file": deployment.token_path, "--seeders": deployment.get_seeder_addresses()}
    viewer = deployment.start_role("watch", defaults, arguments)
    viewer.wait_for_log("serving")
    return viewer


def read_cdn_configuration(example_index, origin_addresses, secret, cdn_address):
    text = re.findall(r"```nginx\n(.*?)```", (REPOSITORY / "docs" / "cdn.md").read_text(), re.DOTALL)[example_index]
    for example, value in {"origin1:8081": origin_addresses[0], "origin2:8081": origin_addresses[1], "SECRET": secret,
                           "listen 80": f"listen {cdn_address}", "/var/cache/braidcast": "cache"}.items():
        text = text.replace(example, value)
    return text


def start_nginx(deployment, http_configuration, url):
    """Returns once `url` answers."""
    path = deployment.directory / "nginx.conf"
    temporary_paths = " ".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi",
                                                                        "scgi"))
    path.write_text("daemon off; master_process off; pid nginx.pid; error_log stderr; events {}\n"
                    f"http {{ access_log off; {temporary_paths}\n{http_configuration} }}")
    deployment.start_process("nginx", ["/usr/sbin/nginx", "-e", "stderr", "-p", deployment.directory, "-c", path])
    wait_until(lambda: fetch_url(url)[0], "an answer from nginx")


def start_player(deployment, command):
    """Runs an ffmpeg or mpv command. Returns a function that lists the checksums of its frames so far."""
    name = command[0]
    # mpv logs to standard output.
    log_path = deployment.make_path_prefix(name).with_suffix(".log")
    with open(log_path, "ab") as log_file:
        player = deployment.start_process(name, [*command, *SHOWINFO_OPTIONS[name]], stdout=log_file)
    return lambda: parse_frame_checksums(player.read_log())


class Browser(webdriver.Chrome):
    def __init__(self, launcher_path=None):
        """`launcher_path` is a script that runs Chromium with its arguments, as in another network namespace."""
        options = webdriver.ChromeOptions()
        options.binary_location = str(launcher_path or shutil.which("chromium"))
        if launcher_path:
            options.add_argument("--remote-debugging-pipe")
        for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                     "disable-component-update", "disable-sync", "no-proxy-server", "window-size=1440,960",
                     "host-resolver-rules=MAP tv.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
            options.add_argument(f"--{flag}")
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")
        super().__init__(service=Service(shutil.which("chromedriver")), options=options)
        self.set_page_load_timeout(60)  # The default is 300 s.

    def open_page(self, url):
        self.get(url)
        self.execute_script(RECORD_FRAMES_SCRIPT)

    def read_frames(self):
        """Returns the presentation time and the checksum of each frame so far."""
        return self.execute_script("return presentedFrames.filter((entry) => entry.length == 2)")

    def read_texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)"
        return self.execute_script(script, selector)

    def read_video_property(self, expression):
        return self.execute_script(f"return document.querySelector('video').{expression}")

    def read_range_end(self, name):
        """Returns the end of the video's first time range, or 0. A seek can empty `buffered` between two scripts."""
        return self.execute_script(f"const ranges = document.querySelector('video').{name};"
                                   "return ranges.length ? ranges.end(0) : 0")

    def wait_for_state(self, label):
        wait_until(lambda: self.read_texts("#state") == [label], f"the state {label!r} on {self.current_url}")
