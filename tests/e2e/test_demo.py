"""`demo`, as a person uses it."""
import re
import signal
import subprocess
import urllib.request

from processes import BRAIDCAST, Process, find_child_ids, is_process_running, run_braidcast, wait_until
from streams import FFMPEG


def test_demo_plays_through_kills_and_leaves_nothing(tmp_path):
    output_path = tmp_path / "output.txt"

    def wait_for_output(pattern):
        return wait_until(lambda: re.search(pattern, output_path.read_text()), f"{pattern!r} in the output", 60)

    with open(output_path, "w") as output:
        demo = Process([BRAIDCAST, "demo", "--kill-interval-s", 9], tmp_path / "demo", stdout=output)
    try:
        url = wait_for_output(r"Page.*(http://\S+)")[1]
        stream_url = wait_for_output(r"Player: ffplay .* (http://\S+)")[1]
        wait_for_output(r"sending +[\d.]+ +[\d.]+% +\d+ ms")
        child_ids = find_child_ids(demo.pid)
        assert len(child_ids) == 14
        wait_for_output(r"played [1-9]")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(url + "demo/seeders/0/kill", data=b"", timeout=10).close()
        frames = subprocess.run([*FFMPEG, "-xerror", "-i", stream_url, "-an", "-frames:v", "240", "-f", "framecrc",
                                 "-"], check=True, capture_output=True, text=True, timeout=60).stdout
        assert len(re.findall(r"^0,", frames, re.MULTILINE)) == 240
        wait_for_output(r"(?s)killed seeder.*killed seeder")
        wait_for_output(r"restarted seeder")
        assert re.findall(r"skipped (\d+)", output_path.read_text())[-1] == "0"
        child_ids += find_child_ids(demo.pid)
        demo.send_signal(signal.SIGINT)
        assert demo.wait(timeout=30) == 0, demo.read_log()
        assert not any(map(is_process_running, child_ids))
    finally:
        demo.kill()
        demo.wait()


def test_demo_shows_why_its_input_failed(tmp_path):
    result = run_braidcast("demo", "--input", tmp_path / "missing.ts")
    assert result.returncode == 1 and "missing.ts" in result.stderr
