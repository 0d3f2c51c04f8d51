#!/usr/bin/python3
"""Runs clang-tidy in parallel on the given sources, except those that have passed with identical inputs.

A source's inputs are its compile command, every file that it includes, the settings and the clang-tidy version. Passes
are recorded under ~/.cache/braidcast/clang-tidy, so that they also count in another clone.
"""
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CROSS_BUILD_DIRECTORIES = {"browser": "build-browser", "portable": "build-browser", "examples/windows": "build-windows"}
CACHE_DIRECTORY = Path.home() / ".cache" / "braidcast" / "clang-tidy"
CLANG_TIDY = "clang-tidy-16"


@functools.cache
def hash_file(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()


def get_build_directory(source: Path) -> Path:
    return REPOSITORY / CROSS_BUILD_DIRECTORIES.get(str(source.parent.relative_to(REPOSITORY)), "build")


def compute_cache_key(source: Path, command: str, version: bytes) -> str:
    arguments = shlex.split(command)
    output_index = arguments.index("-o")
    del arguments[output_index:output_index + 2]
    directory = get_build_directory(source)
    # If this fails, clang-tidy reports the same error.
    rule = subprocess.run([*arguments, "-M"], cwd=directory, capture_output=True, text=True).stdout
    inputs = [directory / name for name in shlex.split(rule.replace("\\\n", " "))[1:]]
    settings = [path for parent in source.parents if (path := parent / ".clang-tidy").exists()]
    digests = b"".join(map(hash_file, [source, *settings, *inputs]))
    return hashlib.sha256(version + command.replace(str(REPOSITORY), "").encode() + digests).hexdigest()


def check_source(commands: dict[Path, str], version: bytes, source: Path) -> bool:
    if source not in commands:
        print(f"{source} is not in compile_commands.json; expected a CMake target that compiles it", flush=True)
        return False
    record_path = CACHE_DIRECTORY / compute_cache_key(source, commands[source], version)
    if record_path.exists():
        return True
    result = subprocess.run([CLANG_TIDY, "-p", get_build_directory(source), "--quiet", source], capture_output=True,
                            text=True)
    if result.returncode != 0:
        print(result.stdout + result.stderr, flush=True)
        return False
    record_path.touch()
    return True


def run_checks(sources: list[Path]) -> int:
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    entries = [entry for directory in set(map(get_build_directory, sources))
               for entry in json.loads((directory / "compile_commands.json").read_text())
               if get_build_directory(Path(entry["file"]).resolve()) == directory]
    commands = {Path(entry["file"]).resolve(): entry["command"] for entry in entries}
    version = subprocess.run([CLANG_TIDY, "--version"], check=True, capture_output=True).stdout
    with ThreadPoolExecutor(int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))) as executor:
        results = list(executor.map(functools.partial(check_source, commands, version), sources))
    print(f"clang-tidy found problems in {results.count(False)} of {len(results)} sources")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(run_checks([Path(argument).resolve() for argument in sys.argv[1:]]))
