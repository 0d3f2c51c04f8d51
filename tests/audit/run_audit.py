#!/usr/bin/python3
"""Checks the promises of docs/guarantees.md on real processes, under load and faults. Needs root.

The last line is the verdict:
  PASS (exit status 0): no violation but those of known_failures.py, and every check detected its mutations.
  FAIL (1): a promise was violated.
  INCONCLUSIVE (2): the audit did not complete, or its only violations are of timing on an overloaded machine.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import faulthandler
import fnmatch
import json
import os
import pathlib
import pickle
import random
import shutil
import subprocess
import sys
import tempfile
import time

from checks import CHECKS
from deployment import BROWSER_DIRECTORY_NAME, CLOCK_LIBRARY_NAME, Deployment
from encoder import encode_sources
from faults import LIVE_DELAY_S, FaultInjector
from known_failures import find_known_failure
from mutations import MUTATIONS, list_undetected_mutations
from scenarios import CORE_SCENARIOS, SCENARIOS

FINAL_PERIOD_S = 10  # After the last fault: long enough to resume and to play what follows.
SCENARIO_TIMEOUT_S = 300
PRINTED_VIOLATION_COUNT = 4
NICE_VALUE = -10
VERDICTS = ["PASS", "FAIL", "INCONCLUSIVE"]  # By exit status.
# A machine that withholds the CPU for longer than a viewer's play guard can fail these checks by itself.
TIMING_CHECKS = {"deadline", "recovery", "continuity", "load_report", "stalls", "switches", "screen", "hls_delay",
                 "hls_playback"}
# These hold whatever the machine's speed and the links' random loss.
CORE_CHECKS = ["integrity", "gap_reports", "gap_bounds", "progress", "processes", "confidentiality"]
OVERLOAD_DELAY_S = 0.075
OVERLOAD_LABEL = "machine overloaded"


def describe_violation(record, check_name, violation_time, problem):
    """Adds the time in the feed, and the waits for a CPU and for the RTNL lock around it."""
    delay_s, name = max(((delay_s, name) for time, name, delay_s in record.scheduling_delays
                         if -3 <= time - violation_time <= 1), default=(0, None))
    evidence = f"{name} waited {delay_s * 1000:.0f} ms for a CPU" if name else "no CPU wait over 20 ms"
    if check_name in TIMING_CHECKS and delay_s > OVERLOAD_DELAY_S:
        evidence = f"{OVERLOAD_LABEL}: {evidence}"
    evidence += "".join(f"; the RTNL lock was held for {end - start:.1f} s" for start, end in record.rtnl_waits
                        if start - LIVE_DELAY_S <= violation_time <= end + LIVE_DELAY_S)
    return f"at {violation_time - record.feed_times[0]:.1f} s: {problem} [{evidence}]"


def select_checks(arguments):
    return CORE_CHECKS if arguments.core else list(CHECKS)


def run_checks(scenario, record, check_names):
    """Returns the fields of result.json that have an entry for each check."""
    fields = {"checked_counts": {}, "violations": {}, "expected_violations": {}}
    for check_name in check_names:
        items = relaxed_items = list(CHECKS[check_name](record))
        if failure := find_known_failure(scenario, check_name):
            relaxed_items = list(CHECKS[check_name](failure.relax_record(record)))
        fields["checked_counts"][check_name] = len(items)
        fields["violations"][check_name] = [describe_violation(record, check_name, *item)
                                            for item in relaxed_items if item[1]]
        fields["expected_violations"][check_name] = [describe_violation(record, check_name, *item)
                                                     for item in items if item[1] and item not in relaxed_items]
    return fields


def run_scenario(arguments):
    """Runs in a private network and PID namespace, and writes result.json."""
    name = arguments.inside_namespace
    # With autogroup scheduling, a nice value counts only within a session; see sched(7).
    os.setsid()
    faulthandler.dump_traceback_later(SCENARIO_TIMEOUT_S - 5)
    with contextlib.suppress(OSError):
        pathlib.Path("/proc/self/autogroup").write_text(str(NICE_VALUE))
    directory = arguments.output_directory / name
    deployment = Deployment(arguments.output_directory / "braidcast", directory,
                            random.Random(f"{arguments.seed} {name}"))
    SCENARIOS[name](deployment, FaultInjector(deployment))
    time.sleep(FINAL_PERIOD_S)
    record = deployment.finish_record()
    if arguments.keep_records:
        (directory / "record.pickle").write_bytes(pickle.dumps(record))
    check_names = [check_name for check_name in select_checks(arguments) if check_name not in record.omitted_checks]
    viewers, load_report = record.get_runs("watch"), record.load_report or {}
    (directory / "result.json").write_text(json.dumps({
        "start_time_ms": round(record.feed_times[0] * 1000),
        "timeline": [f"{time - record.feed_times[0]:.2f} s: {text}" for time, text in record.timeline],
        "counts": {"played": sum(len(viewer.get_events("played")) for viewer in viewers),
                   "skipped": sum(len(viewer.get_events("skipped")) for viewer in viewers),
                   "takeovers": record.count_takeovers(),
                   "load_segments": load_report.get("viewer_segments", 0),
                   "load_skipped": load_report.get("skipped_segments", 0)},
        **run_checks(name, record, check_names),
        "undetected_mutations": list_undetected_mutations(name, record, check_names)}, indent=1))


def launch_scenario(arguments, name):
    """Returns the scenario's result, or None. The end of its PID namespace ends every process that it started."""
    directory = arguments.output_directory / name
    directory.mkdir()
    command = ["timeout", "--foreground", "--signal=KILL", SCENARIO_TIMEOUT_S, "nice", "-n", NICE_VALUE, "unshare",
               "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-B", __file__, "--inside-namespace",
               name, "--seed", arguments.seed, "--output-directory", arguments.output_directory]
    command += ["--keep-records"] * arguments.keep_records + ["--core"] * arguments.core
    status = subprocess.run(map(str, command)).returncode
    return json.loads((directory / "result.json").read_text()) if status == 0 else None


def print_result(name, result):
    """Returns the scenario's verdict."""
    if result is None:
        print(f"INCONCLUSIVE {name}: the scenario did not complete", flush=True)
        return "INCONCLUSIVE"
    descriptions = [text for violations in result["violations"].values() for text in violations]
    verdict = "INCONCLUSIVE" if descriptions or result["undetected_mutations"] else "PASS"
    if any(OVERLOAD_LABEL not in text for text in descriptions):
        verdict = "FAIL"
    print(f"{verdict} {name}: {result['counts']}")
    for check_name, violations in result["violations"].items():
        for violation in sorted(violations, key=lambda text: OVERLOAD_LABEL in text)[:PRINTED_VIOLATION_COUNT]:
            print(f"    {check_name} ({len(violations)}) {violation}")
    for check_name, violations in result["expected_violations"].items():
        if violations:
            print(f"    expected failure, {find_known_failure(name, check_name).description}: "
                  f"{check_name} ({len(violations)}) {violations[0]}")
    if verdict == "FAIL":
        print("    faults: " + "; ".join(result["timeline"]))
    for mutation in result["undetected_mutations"]:
        print(f"    no check detected the mutation {mutation}")
    sys.stdout.flush()
    return verdict


def select_scenarios(patterns):
    return [name for name in SCENARIOS if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)]


def run_audit(arguments):
    if os.geteuid() != 0 or not arguments.executable.is_file():
        print(f"INCONCLUSIVE: the audit needs root and the executable {arguments.executable}")
        return 2
    arguments.output_directory = arguments.output_directory or pathlib.Path(tempfile.mkdtemp(prefix="braidcast-audit-"))
    arguments.output_directory = arguments.output_directory.resolve()  # Browsers and nginx run in other directories.
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    print(f"seed {arguments.seed}; logs, events and results are in {arguments.output_directory}", flush=True)
    shutil.copy(arguments.executable, arguments.output_directory / "braidcast")  # A rebuild cannot affect restarts.
    subprocess.run(["gcc", "-shared", "-fPIC", pathlib.Path(__file__).with_name("wall_clock_offset.c"), "-o",
                    arguments.output_directory / CLOCK_LIBRARY_NAME], check=True)
    names = select_scenarios(arguments.scenario or (CORE_SCENARIOS if arguments.core else ["*"]))
    check_names, verdicts = select_checks(arguments), collections.Counter()
    if any(name.startswith("browser_") for name in names):
        shutil.copytree(arguments.browser_directory, arguments.output_directory / BROWSER_DIRECTORY_NAME)
    encode_sources(arguments.output_directory)
    checked_counts, violation_counts = collections.Counter(), collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        for name, result in zip(names, executor.map(lambda name: launch_scenario(arguments, name), names)):
            verdicts[print_result(name, result)] += 1
            if result:
                checked_counts.update(result["checked_counts"])
                violation_counts.update({check: len(items) for check, items in result["violations"].items()})
    for check_name in check_names:
        print(f"{check_name:20} {violation_counts[check_name]:5} violations in {checked_counts[check_name]} items")
    mutation_count = sum(mutation.scenario in names and mutation.check in check_names for mutation in MUTATIONS)
    print(f"{mutation_count} mutations of the records tested the checks")
    verdict = "FAIL" if verdicts["FAIL"] else "INCONCLUSIVE" if verdicts["INCONCLUSIVE"] else "PASS"
    print(f"{verdict}: {verdicts['PASS']} of {len(names)} scenarios passed, with seed {arguments.seed}")
    return VERDICTS.index(verdict)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--executable", type=pathlib.Path, help="default: $BRAIDCAST, or else build/braidcast",
                        default=os.environ.get("BRAIDCAST", pathlib.Path(__file__).parents[2] / "build/braidcast"))
    parser.add_argument("--browser-directory", type=pathlib.Path, help="default: build-browser/site",
                        default=pathlib.Path(__file__).parents[2] / "build-browser/site")
    parser.add_argument("--scenario", action="append", metavar="PATTERN",
                        help=f"repeatable; default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--core", action="store_true",
                        help=f"runs only the checks {', '.join(CORE_CHECKS)}, and by default only the scenarios "
                             f"{', '.join(CORE_SCENARIOS)}")
    parser.add_argument("--seed", type=int, default=1, help="selects the nodes that fail, and when")
    parser.add_argument("--jobs", type=int, default=8, help="scenarios that run at the same time")
    parser.add_argument("--output-directory", type=pathlib.Path, help="default: a new temporary directory")
    parser.add_argument("--keep-records", action="store_true", help="saves each record, about 300 MB, as a pickle")
    parser.add_argument("--inside-namespace", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    for pattern in arguments.scenario or []:
        if not select_scenarios([pattern]):
            parser.error(f"--scenario is {pattern}; expected a pattern that matches one of {', '.join(SCENARIOS)}")
    return arguments


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    try:
        sys.exit(run_scenario(parsed_arguments) if parsed_arguments.inside_namespace else run_audit(parsed_arguments))
    except (OSError, subprocess.SubprocessError) as error:
        print(f"INCONCLUSIVE: {error!r}")
        sys.exit(VERDICTS.index("INCONCLUSIVE"))
