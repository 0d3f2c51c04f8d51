"""The commands of docs/players.md keep a player at the live edge."""
import re
import shlex
import signal
import subprocess
import time

from players import start_encoder, start_server_viewer
from processes import REPOSITORY, allocate_address

HEADLESS_PREFIXES = {
    "mpv": ["mpv", "--no-config", "--no-ytdl", "--quiet", "--vo=null", "--ao=null"],
    "ffplay": ["env", "SDL_VIDEODRIVER=dummy", "SDL_AUDIODRIVER=dummy", "ffplay", "-nostats"],
}


def test_players_do_not_hide_the_backlog_of_an_encoder_stall(deployment, long_sample_path):
    deployment.start_seeders(3)
    publisher = deployment.start_publisher("-", stdin=subprocess.PIPE)
    publisher.wait_for_log("publishing with")
    manual = (REPOSITORY / "docs" / "players.md").read_text()
    viewers = []
    for name, prefix in HEADLESS_PREFIXES.items():
        address = allocate_address()
        viewers.append(start_server_viewer(deployment, "--http", address))
        arguments = re.search(rf"\| `{name} (.*)` \|", manual)[1].replace("127.0.0.1:8080", address)
        deployment.start_process(name, [*prefix, *shlex.split(arguments)])
    with publisher.stdin:
        encoder = start_encoder(deployment, long_sample_path, "-f", "mpegts", "-muxrate", "4M", "-",
                                stdout=publisher.stdin)
    for viewer in viewers:
        viewer.wait_for_events("played", 3)
    encoder.send_signal(signal.SIGSTOP)
    time.sleep(7)
    encoder.send_signal(signal.SIGCONT)
    for viewer in viewers:
        viewer.wait_for_log("player_stalled")
