"""Prepares the machine for a benchmark command, and writes its results."""

import argparse
import fcntl
import json
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from harness.sandbox import BenchmarkError, abort_event

BENCH_DIRECTORY = Path(__file__).resolve().parents[1]
REPOSITORY_DIRECTORY = BENCH_DIRECTORY.parent
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "build-bench"
# A build directory that has `braidcast` and `bench_tools` already. Nothing is built or installed then.
PREBUILT_DIRECTORY = os.environ.get("BRAIDCAST_BUILD_DIRECTORY")
TOOL_DIRECTORY = Path(PREBUILT_DIRECTORY or BUILD_DIRECTORY).resolve() / "bench"

SWITCH_VALUES = {"both": [True, False], "on": [True], "off": [False]}

Row = Mapping[str, object]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--braidcast", type=Path, help="executable to measure; if omitted, builds the checkout's")
    parser.add_argument("--json", type=Path, help="file for the results as JSON")
    return parser


def print_progress(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def install_packages() -> None:
    run_build_step(REPOSITORY_DIRECTORY / "scripts" / "install_packages.sh", "build")
    packages = (BENCH_DIRECTORY / "packages.txt").read_text().split()
    query = subprocess.run(["dpkg-query", "-W", "-f=${db:Status-Status}\n", *packages], capture_output=True, text=True)
    if query.stdout.split().count("installed") < len(packages):
        subprocess.run(["apt-get", "update"], check=True, stdout=sys.stderr)
        subprocess.run(["apt-get", "install", "-y", "--no-install-recommends", *packages], check=True,
                       stdout=sys.stderr, env={**os.environ, "DEBIAN_FRONTEND": "noninteractive"})


def run_build_step(*command: str | Path) -> None:
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        raise BenchmarkError(f"{command[0]} exited with status {result.returncode}:\n{result.stdout}")


def build_tools() -> None:
    BUILD_DIRECTORY.mkdir(exist_ok=True)
    if PREBUILT_DIRECTORY:
        return
    with open(BUILD_DIRECTORY / "build.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        install_packages()
        run_build_step("cmake", "-S", REPOSITORY_DIRECTORY, "-B", BUILD_DIRECTORY, "--preset", "release",
                       "-DBUILD_TESTING=OFF", "-DBRAIDCAST_BENCH=ON")
        run_build_step("cmake", "--build", BUILD_DIRECTORY, "--target", "bench_tools")


def get_braidcast_path(arguments: argparse.Namespace) -> Path:
    """Returns the executable that `--braidcast` names, or else builds the checkout's, once."""
    if arguments.braidcast is None and PREBUILT_DIRECTORY:
        arguments.braidcast = Path(PREBUILT_DIRECTORY) / "braidcast"
    if arguments.braidcast is None:
        print_progress("Building braidcast")
        run_build_step("cmake", "--build", BUILD_DIRECTORY, "--target", "braidcast")
        arguments.braidcast = BUILD_DIRECTORY / "braidcast"
    path: Path = arguments.braidcast.resolve()
    if not path.is_file():
        raise BenchmarkError(f"--braidcast is {path}; expected an executable")
    return path


def format_table(rows: Sequence[Row]) -> str:
    """Formats `rows` as a Markdown table whose columns are their keys."""
    columns = list(dict.fromkeys(column for row in rows for column in row))
    lines = [columns, ["---"] * len(columns), *([str(row.get(column, "")) for column in columns] for row in rows)]
    widths = [max(len(line[index]) for line in lines) for index in range(len(columns))]
    return "\n".join("| " + " | ".join(map(str.ljust, line, widths)) + " |" for line in lines)


def write_results(arguments: argparse.Namespace, tables: Mapping[str, Sequence[Row]],
                  details: Sequence[Row] = ()) -> None:
    for title, rows in tables.items():
        print(f"{title}\n\n{format_table(rows)}\n")
    if arguments.json:
        arguments.json.write_text(json.dumps({"tables": tables, "details": details}, indent=1) + "\n")


def run_benchmark(parser: argparse.ArgumentParser, run: Callable[[argparse.Namespace], None]) -> None:
    """Parses the command line, builds the tools and calls `run`. A signal makes every sandbox clean up."""
    arguments = parser.parse_args()
    try:
        if os.geteuid() != 0:
            raise BenchmarkError(f"the user ID is {os.geteuid()}; expected 0, to create network namespaces")
        build_tools()
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, lambda *_: abort_event.set())
        run(arguments)
    except BenchmarkError as error:
        sys.exit(f"{parser.prog}: {error}")
