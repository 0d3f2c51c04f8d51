#!/usr/bin/python3
"""Simulates scenarios/match_day_1m.toml at any size, and prints its totals. The exit status is that of `sim`.

`sim --scale` keeps all 240 seeders, each of which replicates 50 streams, so a small scale leaves them no CPU time for
viewers. This reduces their number too, and gives the remaining ones the same capacity per viewer.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from harness.environment import REPOSITORY_DIRECTORY
from search.generator import Table
from search.simulation import format_scenario

SCENARIO_PATH = REPOSITORY_DIRECTORY / "scenarios" / "match_day_1m.toml"


def resize_scenario(arguments: argparse.Namespace) -> Table:
    scenario = tomllib.loads(SCENARIO_PATH.read_text()) | {"seed": arguments.seed}
    scale = arguments.viewers / sum(group["count"] for group in scenario["viewers"])
    for group in scenario["viewers"]:
        group["count"] = max(round(group["count"] * scale), 1)
        if "downlink_trace" in group:
            paths = arguments.traces or [SCENARIO_PATH.parent / group["downlink_trace"]]
            group["downlink_trace"] = [str(path.resolve()) for path in paths]
    for group in scenario["seeders"]:
        for key in ("upload_cap_mbps", "cpu_cores"):
            group[key] *= scale * group["count"] / arguments.seeders_per_site
        group["count"] = arguments.seeders_per_site
    for table in scenario["streams"]:
        if "count" in table:
            table["count"] = max(table["count"] // arguments.stream_divisor, 1)
    return scenario


def print_totals(report: Table) -> None:
    for label, is_traced in (("steady links", False), ("traced links", True)):
        groups = [group for name, group in report["groups"].items() if name.endswith("_traced") == is_traced]
        skipped, total, unstarted = (sum(group[key] for group in groups)
                                     for key in ("skipped_segments", "viewer_segments", "unstarted_viewers"))
        print(f"{label}: skipped {skipped} of {total} viewer-segments; {unstarted} viewers never started")
    diagnostics = report["diagnostics"]
    print("violations:", report["violations"])
    for label, name in (("good", "good_link_switch_ms"), ("steady", "steady_link_switch_ms"),
                        ("all", "switch_to_first_segment_ms")):
        print(f"first segment after a switch on {label} links, ms:", diagnostics.get(name))
    print("simulator:", diagnostics["process"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--braidcast", type=Path, default=REPOSITORY_DIRECTORY / "build" / "braidcast",
                        help="executable to test")
    for name, default, description in (
            ("--viewers", 25_000, "size of the audience"), ("--seeders-per-site", 6, "size of each of the four sites"),
            ("--stream-divisor", 1, "divides the number of streams"), ("--seed", 1, "seed of the scenario"),
            ("--threads", 8, "threads of the simulator")):
        parser.add_argument(name, type=int, default=default, help=description)
    parser.add_argument("--traces", nargs="+", type=Path, help="measured trace files instead of the generated one")
    parser.add_argument("--report", type=Path, help="JSON file for the whole report")
    arguments = parser.parse_args()
    if min(arguments.viewers, arguments.seeders_per_site, arguments.stream_divisor) < 1:
        parser.error("--viewers, --seeders-per-site and --stream-divisor must be at least 1")

    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory) / SCENARIO_PATH.name
        scenario_path.write_text(format_scenario(resize_scenario(arguments)))
        report_path = arguments.report or Path(directory) / "report.json"
        command = [arguments.braidcast.resolve(), "sim", scenario_path, "--report", report_path,
                   "--threads", str(arguments.threads)]
        status = subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode
        if status in (0, 1):
            print_totals(json.loads(report_path.read_text()))
    sys.exit(status)


if __name__ == "__main__":
    main()
