"""Measures the CPU time that --session-log costs a seeder. It takes about a minute, and needs four cores.

    measure_session_log_cost.py SAMPLE.ts [VIEWER_COUNT]

The sample must last two minutes. In each of three runs, two of four equal seeders have a log. The sessions last only
15 s, so they cause far more lines per second than a match.
"""
import sys
import tempfile
from pathlib import Path

from deployment import Deployment
from processes import allocate_address, fetch_metrics, run_braidcast


def read_thread_times_s(process):
    """The first is the serving thread's."""
    tasks = sorted(Path(f"/proc/{process.pid}/task").iterdir(), key=lambda path: path.name != str(process.pid))
    return [int((task / "schedstat").read_text().split()[0]) / 1e9 for task in tasks]


def measure_run(directory, sample_path, viewer_count, run_index):
    with Deployment(directory) as deployment:
        addresses = [allocate_address() for _ in range(4)]
        for index, address in enumerate(addresses):
            log_option = ["--session-log", directory / f"sessions{index}"] if (index + run_index) % 2 else []
            deployment.start_seeder("--upload-cap-mbps", 4000, "--metrics", address, *log_option)
        deployment.start_publisher(sample_path).wait_for_events("published", 3)
        start_times_s = list(map(read_thread_times_s, deployment.seeders))
        run_braidcast("load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
                      "--viewers", viewer_count, "--duration-s", 15, "--report", directory / "load.json", timeout_s=60)
        deployment.seeders[0].wait_for_events("stored")
        for seeder, address, start_s in zip(deployment.seeders, addresses, start_times_s):
            times_s = [end - start for start, end in zip(start_s, read_thread_times_s(seeder))]
            metrics = fetch_metrics(address)
            print(f"run {run_index}: {metrics['braidcast_seeder_session_log_written_records_total']:.0f} lines, "
                  f"{sum(times_s) / metrics['braidcast_server_sent_bytes_total'] * 1e9:.3f} CPU s per GB, "
                  f"{sum(times_s):.3f} CPU s, of which other threads {sum(times_s[1:]):.4f}", file=sys.stderr)


if __name__ == "__main__":
    for index in range(3):
        with tempfile.TemporaryDirectory() as path:
            measure_run(Path(path), sys.argv[1], sys.argv[2] if sys.argv[2:] else 1000, index)
