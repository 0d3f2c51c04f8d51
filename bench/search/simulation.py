"""Runs a scenario in `braidcast sim`, and reduces one that breaks a promise."""

import copy
import dataclasses
import json
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from search.generator import Table

SIMULATION_TIMEOUT_S = 300
# Reported like a promise: the simulator crashed, timed out or rejected the scenario.
NO_REPORT = "no_report"
# Follows the name of a promise if the checker proves that no protocol could have avoided any of its violations.
IMPOSSIBLE_SUFFIX = "_impossible"
# Precedes each kind of continuity defect, which is reported beside the promise that it breaks.
CONTINUITY_PREFIX = "continuity_"
REQUIRED_KEYS = {"name", "count", "upload_cap_mbps", "at_s", "action", "target", "bitrate_kbps"}


@dataclasses.dataclass
class SimulationResult:
    violations: dict[str, str]  # The count and the first example of each broken promise.
    totals: dict[str, int] = dataclasses.field(default_factory=dict)  # Counts that add up across scenarios.


def format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list) and value and isinstance(value[0], dict):
        return "[\n" + "".join(f"  {format_value(item)},\n" for item in value) + "]"
    return json.dumps(value)


def format_scenario(scenario: Table) -> str:
    return "".join(f"{key} = {format_value(value)}\n" for key, value in scenario.items())


def describe_violations(report: Table, first: Table) -> tuple[str, str]:
    """Returns the key and the description of the violations of the promise whose first example is `first`."""
    promise = first["promise"]
    description = f"{report['violations'][promise]}, first at {first['time_ms']} ms: {first['detail']}"
    if "impossible" in first:
        description += f"; impossible: {first['impossible']}"
    is_impossible = report["impossible_violations"][promise] == report["violations"][promise]
    return promise + (IMPOSSIBLE_SUFFIX if is_impossible else ""), description


def extract_totals(report: Table) -> dict[str, int]:
    """A send is one burst of media from a seeder to a viewer. A viewer-segment stands for 1 s of watching."""
    diagnostics = report["diagnostics"]
    packet_count = diagnostics.get("media_packet_count", 0)
    return {"viewer_segments": report["viewer_segments"], "skipped_segments": report["skipped_segments"],
            "unpublished_skips": report["skips_by_reason"].get("never_published", 0),
            "scenarios_with_skips": int(report["skipped_segments"] > 0), "packets": packet_count,
            "stall_ms": round(report["stall_ms"]),
            "ambiguous_scenarios": int(diagnostics.get("continuity", {}).get("ambiguous_defect_count", 0) > 0),
            "checked_gaps": round(diagnostics.get("continuity", {}).get("checked_gap_count", 0)),
            "sends": round(packet_count / diagnostics.get("mean_burst_packets", 1)),
            "requests": round(diagnostics.get("requests_per_viewer_s", 0) * report["viewer_segments"])}


def simulate_scenario(braidcast: Path, scenario: Table) -> SimulationResult:
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(format_scenario(scenario))
        try:
            result = subprocess.run([braidcast, "sim", scenario_path, "--threads", "1", "--report", report_path],
                                    capture_output=True, text=True, timeout=SIMULATION_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return SimulationResult({NO_REPORT: f"the simulator ran for over {SIMULATION_TIMEOUT_S} s"})
        if not report_path.exists():
            return SimulationResult({NO_REPORT: f"exit status {result.returncode}: {result.stderr.strip()}"})
        report = json.loads(report_path.read_text())
    violations = dict(describe_violations(report, first) for first in reversed(report["first_violations"]))
    for kind, count in report["diagnostics"].get("continuity", {}).get("defects", {}).items():
        if count:
            violations[CONTINUITY_PREFIX + kind] = str(round(count))
    return SimulationResult(violations, extract_totals(report))


def generate_reductions(scenario: Table) -> Iterator[Table]:
    """Yields copies of `scenario` that each lack one table or one optional key."""
    for section in ("faults", "viewers", "encoder"):
        for index in range(len(scenario.get(section, []))):
            yield scenario | {section: scenario[section][:index] + scenario[section][index + 1:]}
    for section in sorted({"publisher", "stream"} & scenario.keys()):
        yield {key: value for key, value in scenario.items() if key != section}
        for removed_key in sorted(scenario[section].keys() - REQUIRED_KEYS):
            yield scenario | {section: {key: value for key, value in scenario[section].items() if key != removed_key}}
    for section in ("faults", "viewers", "seeders"):
        for index, table in enumerate(scenario.get(section, [])):
            for key in sorted(table.keys() - REQUIRED_KEYS):
                reduced = copy.deepcopy(scenario)
                del reduced[section][index][key]
                yield reduced


def minimize_scenario(braidcast: Path, scenario: Table, promise: str) -> Table:
    """Removes tables and keys for as long as `promise` stays broken."""
    kept_count = 0
    while reductions := list(generate_reductions(scenario))[kept_count:]:
        if promise in simulate_scenario(braidcast, reductions[0]).violations:
            scenario = reductions[0]
        else:
            kept_count += 1
    return scenario
