"""The cases of bench/overload.py. Each takes a started deployment and its capacity in viewers."""

import math
import statistics
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

from harness.environment import Row, print_progress
from harness.sandbox import BenchmarkError, sleep_for, sleep_until
from stress.deployment import LOAD_RANDOM_WORD, Audience, Deployment

SETTLED_S = 15.5  # From an audience's start until a progress interval has passed in its steady state.
MAX_VIEWERS_PER_PROCESS = 15_000  # Within common limits on open files.
RECOVERED_UTILIZATION_MARGIN = 0.05
UTILIZATION_TOLERANCE = 0.03
MAX_AUDIENCE_COUNT = 5

Trigger = Callable[[Deployment], None]
Case = Callable[[Deployment, int], Row]


def measure_capacity(deployment: Deployment) -> int:
    """Adds viewers until some do not play. Returns the last audience that did, divided by the utilization it caused."""
    audiences: list[Audience] = []
    capacity, step_count = 0, 500.0
    while True:
        audiences.append(deployment.start_audience(step_count))
        sleep_for(SETTLED_S - 5)
        utilization = deployment.measure_utilization(5)
        viewer_count = sum(audience.viewer_count for audience in audiences)
        playing_count = sum(audience.count_playing_viewers() for audience in audiences)
        print_progress(f"{playing_count:.0f} of {viewer_count} viewers play at {utilization:.0%} CPU")
        capacity = max(capacity, round(playing_count / utilization))
        if playing_count < 0.99 * viewer_count:
            break
        step_count = viewer_count * min(2, max(0.15, 0.9 / utilization - 1))
    if len(audiences) == 1:
        raise BenchmarkError(f"{playing_count} of the first {viewer_count} viewers play; expected all")
    return capacity


def start_steady_audience(deployment: Deployment, viewer_count: float) -> tuple[Audience, float]:
    """Also returns the CPU utilization."""
    audience = deployment.start_audience(viewer_count)
    sleep_for(SETTLED_S - 4)
    return audience, deployment.measure_utilization(4)


def format_skips(*audiences: Audience) -> str:
    """Also names the promises that were violated."""
    reports = [audience.read_report() for audience in audiences]
    counts = " of ".join(str(sum(report[key] for report in reports)) for key in ("skipped_segments", "viewer_segments"))
    violations = sum((Counter(report["violations"]) for report in reports), Counter[str]())
    return ", ".join([counts, *(f"{count} `{promise}` violations" for promise, count in violations.items())])


def measure_demand(demand_ratio: float, deployment: Deployment, capacity: int) -> Row:
    """Half of the capacity is watching when the rest of the demand joins within 5 s."""
    watching, _ = start_steady_audience(deployment, 0.5 * capacity)
    commit_count = len(deployment.read_commit_delays_ms())
    surge_count = (demand_ratio - 0.5) * capacity
    process_count = math.ceil(surge_count / MAX_VIEWERS_PER_PROCESS)
    surge = [deployment.start_audience(surge_count / process_count) for _ in range(process_count)]
    sleep_for(SETTLED_S)
    utilization = deployment.measure_utilization(15)
    playing_count = sum(audience.count_playing_viewers(3) for audience in (watching, *surge))
    delays_ms = deployment.read_commit_delays_ms()[commit_count:]
    watching.stop_viewers()
    return {"demand / C": demand_ratio, "playing / C": round(playing_count / capacity, 3), "CPU": round(utilization, 2),
            "skipped": format_skips(watching), "commits in 30 s": len(delays_ms),
            "max commit delay ms": max(delays_ms, default="")}


def reach_utilization(deployment: Deployment, capacity: int, target: float) -> tuple[list[Audience], float]:
    """Adds viewers until the CPU is at `target`, because the speed of a virtual core drifts."""
    audiences: list[Audience] = []
    viewer_count = 0.75 * target * capacity
    while True:
        audiences.append(deployment.start_audience(viewer_count, 1 if audiences else 3))
        sleep_for(4 if len(audiences) > 1 else 8)
        utilization = deployment.measure_utilization(2)
        if utilization > target - UTILIZATION_TOLERANCE or len(audiences) == MAX_AUDIENCE_COUNT:
            return audiences, utilization
        viewer_count = 0.9 * (target - utilization) * capacity


def measure_trigger(trigger: Trigger, target_utilization: float, deployment: Deployment, capacity: int) -> Row:
    audiences, initial_utilization = reach_utilization(deployment, capacity, target_utilization)
    trigger(deployment)
    end_s = time.monotonic()
    utilizations = [deployment.measure_utilization(1) for _ in range(16)]
    for audience in audiences:
        audience.stop_viewers()
    last_skip_s = max(audience.find_last_skip_s() or 0 for audience in audiences)
    recovered_seconds = (second for second in range(14) if statistics.mean(utilizations[second:second + 3])
                         <= initial_utilization + RECOVERED_UTILIZATION_MARGIN)
    return {"demand / C": round(sum(audience.viewer_count for audience in audiences) / capacity, 2),
            "CPU": round(initial_utilization, 2), "skipped": format_skips(*audiences),
            "last skip s": round(last_skip_s - end_s, 1) if last_skip_s else "",
            "CPU back s": next(recovered_seconds, "over 13")}


def run_hogs(deployment: Deployment) -> None:
    hogs = deployment.start_hogs()
    sleep_for(5)
    for hog in hogs:
        hog.kill()


def drop_packets(deployment: Deployment) -> None:
    """Drops a quarter of all messages, a burst as a whole, for 3 s."""
    # Classic BPF: load a random word, and return TC_ACT_SHOT if it is below 2^30.
    deployment.add_filter("ingress", [LOAD_RANDOM_WORD, f"53 0 1 {2**30}", "6 0 0 0", "6 0 0 2"])
    sleep_for(3)
    deployment.namespace.run_command("tc", "filter", "del", "dev", "lo", "ingress")


def restart_seeders(deployment: Deployment) -> None:
    for seeder in deployment.seeders:
        seeder.kill()
    deployment.start_seeders()


def measure_half_cpu(deployment: Deployment, capacity: int) -> Row:
    """The earlier audience fits into half of the CPU, so only the later one should be shed."""
    earlier = deployment.start_audience(0.3 * capacity, 2)
    sleep_for(5)
    later, _ = start_steady_audience(deployment, 0.5 * capacity)
    hogs = deployment.start_hogs()
    hog_start_s = time.monotonic()
    while not later.has_waiting_viewer() and time.monotonic() < hog_start_s + 15:
        sleep_for(0.1)
    shedding_delay_s = time.monotonic() - hog_start_s
    sleep_until(hog_start_s + 15)
    playing_count = earlier.count_playing_viewers(2) + later.count_playing_viewers(2)
    for hog in hogs:
        hog.kill()
    end_s = time.monotonic()
    sleep_for(15)
    earlier.stop_viewers()
    later.stop_viewers()
    return {"playing / C": round(playing_count / capacity, 3), "skipped": format_skips(earlier),
            "shedding s": round(shedding_delay_s, 1),
            "last skip s": round((later.find_last_skip_s() or end_s) - end_s, 1)}


def measure_rebalancing(deployment: Deployment, capacity: int) -> Row:
    """A third of the seeders return from a pause of 10 s, which has moved their viewers to the others."""
    audience, utilization = start_steady_audience(deployment, 0.5 * capacity)
    deployment.pause_seeders(10, len(deployment.seeders) // 3)
    points = [round(100 * deployment.measure_imbalance(5)) for _ in range(8)]
    audience.stop_viewers()
    return {"CPU": round(utilization, 2), "skipped": format_skips(audience), "imbalance in each 5 s": points}


def measure_join(audience: Audience) -> Row:
    sleep_for(SETTLED_S)
    audience.stop_viewers()
    return {"skipped": format_skips(audience), "startup p99 ms": audience.read_report()["startup_ms"]["p99"]}


def measure_flash_crowd(deployment: Deployment, capacity: int) -> Row:
    return measure_join(deployment.start_audience(0.7 * capacity, 1, bootstrap_count=1))


def measure_rejoin(deployment: Deployment, capacity: int) -> Row:
    start_steady_audience(deployment, 0.85 * capacity)[0].stop_viewers()
    return measure_join(deployment.start_audience(0.85 * capacity, 1))


def measure_token_flood(deployment: Deployment, capacity: int) -> Row:
    start_steady_audience(deployment, 2 * capacity)
    return measure_join(deployment.start_audience(0.2 * capacity, token_path=deployment.issue_token()))


def measure_pool_restart(deployment: Deployment, _capacity: int) -> Row:
    """Needs no viewers. It is for hundreds of seeders."""
    def wait_until_accepting() -> float | str:
        start_s = time.monotonic()
        while (count := deployment.count_accepting_seeders()) < len(deployment.seeders):
            if time.monotonic() - start_s > 30:
                return f"only {count} after 30 s"
            sleep_for(0.5)
        return round(time.monotonic() - start_s, 1)

    start_duration_s = wait_until_accepting()
    sleep_for(30)  # Fills the window.
    utilization = deployment.measure_utilization(3)
    restart_seeders(deployment)
    return {"accepting after start s": start_duration_s, "CPU": round(utilization, 2),
            "accepting after restart s": wait_until_accepting(),
            "CPU afterward": round(deployment.measure_utilization(5), 2)}


CASES: dict[str, Case] = {
    **{f"demand_{ratio}": partial(measure_demand, ratio) for ratio in (0.8, 1, 1.5, 3, 10)},
    "pause_1s": partial(measure_trigger, lambda deployment: deployment.pause_seeders(1), 0.7),
    "pause_5s": partial(measure_trigger, lambda deployment: deployment.pause_seeders(5), 0.85),
    "hog": partial(measure_trigger, run_hogs, 0.85),
    "loss": partial(measure_trigger, drop_packets, 0.85),
    "restart": partial(measure_trigger, restart_seeders, 0.85),
    "rejoin": measure_rejoin,
    "half_cpu": measure_half_cpu,
    "flash_crowd": measure_flash_crowd,
    "token_flood": measure_token_flood,
    "rebalancing": measure_rebalancing,
    "pool_restart": measure_pool_restart,
}
