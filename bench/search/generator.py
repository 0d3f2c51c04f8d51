"""Draws hostile scenarios. A seed gives the same scenario in every commit, so that commits can be compared."""

import math
import random
from typing import Any

Table = dict[str, Any]

WIRE_OVERHEAD_FACTOR = 1.05  # IP bytes per media byte on a clean link.
# Just above the 1.25 times its demand below which a viewer is exempt from `recovery`.
NARROW_LINK_FACTORS = (1.27, 1.6)
# A viewer has at most eight senders, so much smaller seeders cannot carry the stream.
MIN_CAP_PER_STREAM_RATE = 0.3
# After the last fault begins, so that the 10 s of `recovery` fall within the stream.
FINAL_PERIOD_S = 10
DOWN_ACTIONS = ("kill", "stop", "pause", "partition")


class ScenarioGenerator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.seed = seed
        self.duration_s = self.random.choice([30, 40, 60])
        self.bitrate_kbps = self.draw_bitrate_kbps()
        self.stream_mbps = self.bitrate_kbps / 1000 * WIRE_OVERHEAD_FACTOR

    def draw_bitrate_kbps(self) -> int:
        return 4000 if self.draw_flag(0.75) else round(self.draw_logarithmic(500, 8000))

    def draw_flag(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_number(self, low: float, high: float) -> float:
        return round(self.random.uniform(low, high), 2)

    def draw_logarithmic(self, low: float, high: float) -> float:
        return round(math.exp(self.random.uniform(math.log(low), math.log(high))), 2)

    def draw_range(self, low: float, high: float) -> list[float]:
        """Returns the whole range, its upper end alone, or a part of it."""
        return self.random.choices([[low, high], [high, high], sorted(self.draw_number(low, high) for _ in range(2))],
                                   [3, 1, 6])[0]

    def draw_optional_ranges(self, probability: float, **limits: tuple[float, float]) -> Table:
        return {key: self.draw_range(*limit) for key, limit in limits.items() if self.draw_flag(probability)}

    def split_count(self, count: int) -> list[int]:
        """Returns the sizes of one to three groups."""
        boundaries = sorted(self.random.sample(range(1, count), self.random.choice([0, 0, 1, 2])))
        return [high - low for low, high in zip([0, *boundaries], [*boundaries, count])]

    def compute_demand_mbps(self, loss_percent: float, path_loss_percent: float) -> float:
        return self.stream_mbps / (1 - loss_percent / 100) / (1 - path_loss_percent / 100)

    def generate_viewers(self, name: str, count: int) -> Table:
        group: Table = {"name": name, "count": count, "join_s": [0, self.random.choice([0, 5, 10, 20])],
                        "loss_percent": self.draw_range(0, 10), "rtt_ms": self.draw_range(20, 300)}
        group |= self.draw_optional_ranges(
            0.2, watch_s=(10, 60), uplink_mbps=(0.5, 5), queue_ms=(20, 500), loss_burst_packets=(1, 4),
            jitter_ms=(0, 30), reorder_percent=(0, 3), duplicate_percent=(0, 3), path_loss_percent=(0, 2),
            path_rtt_ms=(0, 40), clock_offset_ms=(-1e7, 1e7), clock_drift_ppm=(-200, 200))
        if self.draw_flag(0.05):
            group["queue_ms"] = self.draw_range(5, 20)
        if self.draw_flag(0.3):
            group["queue_type"] = self.random.choice(["codel", "policer"])
        if self.draw_flag(0.05):
            group["tcp_flows"] = self.random.randint(1, 4)
        demand_mbps = self.compute_demand_mbps(group["loss_percent"][1], group.get("path_loss_percent", [0, 0])[1])
        factors = NARROW_LINK_FACTORS if self.draw_flag(0.15) else (2.5, 25)
        group["downlink_mbps"] = [round(demand_mbps * factor, 2) for factor in self.draw_range(*factors)]
        return group

    def generate_seeders(self, capacity_mbps: float) -> list[Table]:
        counts = self.split_count(round(self.draw_logarithmic(2.6, 60)))
        weights = [self.draw_logarithmic(1, 10) for _ in counts]
        mbps_per_weight = capacity_mbps / sum(count * weight for count, weight in zip(counts, weights))
        groups = []
        for index, (count, weight) in enumerate(zip(counts, weights)):
            spread = self.random.choice([0, 0.2, 0.5])
            mean_mbps = max(weight * mbps_per_weight, MIN_CAP_PER_STREAM_RATE * self.stream_mbps / (1 - spread))
            rates = [round(mean_mbps * (1 - spread), 2), round(mean_mbps * (1 + spread), 2)]
            group: Table = {"name": f"edge{index}", "count": count, "upload_cap_mbps": rates}
            if self.draw_flag(0.1):
                group |= {"uplink_mbps": rates, "upload_cap_mbps": round(rates[1] * self.draw_number(1.2, 4), 2)}
            group |= self.draw_optional_ranges(0.2, queue_ms=(5, 100), loss_percent=(0, 3))
            groups.append(group | self.draw_optional_ranges(0.5, rtt_ms=(0, 60)))
        return groups

    def generate_seeder_fault(self, group: Table) -> Table:
        size = group["count"]
        count = self.random.choices([1, 2, size // 2, size - 3, size - 1, size], [10, 4, 2, 1, 1, 1])[0]
        action = self.random.choice([*DOWN_ACTIONS * 2, "kill", "isolate_from_publisher", "set_link", "corrupt"])
        fault: Table = {"action": action, "target": group["name"], "count": "all" if count >= size else max(count, 1)}
        if self.draw_flag(0.4):
            fault["select"] = "busiest"
        if action == "corrupt":
            fault["corrupt_percent"] = self.draw_logarithmic(1, 100)
        if action == "set_link":
            fault |= self.draw_optional_ranges(0.5, loss_percent=(0, 30), rtt_ms=(0, 200)) or {
                "uplink_mbps": self.draw_logarithmic(0.5, 50)}
        return fault

    def generate_viewer_fault(self, group: Table) -> Table:
        action = self.random.choice([*DOWN_ACTIONS, "rebind", "rebind", "set_link", "set_link"])
        count = self.random.choice([1, self.random.randint(1, group["count"]), "all"])
        fault: Table = {"action": action, "target": group["name"], "count": count}
        if action == "set_link":
            fault |= self.draw_optional_ranges(0.4, loss_percent=(0, 10), rtt_ms=(20, 300)) or {
                "downlink_mbps": self.draw_range(1, 12)}
        return fault

    def generate_fault(self, scenario: Table) -> Table:
        role = self.random.choices(["seeders", "viewers", "publisher"], [6, 2, 2])[0]
        if role == "seeders":
            fault = self.generate_seeder_fault(self.random.choice(scenario[role]))
        elif role == "viewers":
            fault = self.generate_viewer_fault(self.random.choice(scenario[role]))
        else:
            targets = ["publisher", "publisher", "standby"] if "publisher" in scenario else ["publisher"]
            fault = {"action": self.random.choice(DOWN_ACTIONS), "target": self.random.choice(targets)}
        fault["at_s"] = self.draw_number(1, self.duration_s - FINAL_PERIOD_S)
        if fault["action"] != "rebind" and (role == "publisher" or self.draw_flag(0.85)):
            fault["duration_s"] = self.draw_logarithmic(0.2, 15)
            if self.draw_flag(0.2):
                fault["repeat_every_s"] = round(fault["duration_s"] + self.draw_number(1, 10), 2)
        return fault

    def generate_audience(self) -> list[Table]:
        counts = self.split_count(round(self.draw_logarithmic(5, 150)))
        return [self.generate_viewers(f"home{index}", count) for index, count in enumerate(counts)]

    def compute_audience_demand_mbps(self, viewers: list[Table]) -> float:
        return float(sum(group["count"] * self.compute_demand_mbps(sum(group["loss_percent"]) / 2, 0)
                         for group in viewers))

    def generate_scenario(self) -> Table:
        viewers = self.generate_audience()
        demand_mbps = self.compute_audience_demand_mbps(viewers)
        scenario: Table = {
            "seed": self.seed, "duration_s": self.duration_s,
            "stream": {"bitrate_kbps": self.bitrate_kbps, "size_variation": self.random.choice([0, 0, 0.2, 0.3, 0.5])},
            "seeders": self.generate_seeders(demand_mbps / self.draw_number(0.2, 0.9)), "viewers": viewers}
        if self.draw_flag(0.2):
            scenario["publisher"] = {"standby": True}
        scenario["faults"] = [self.generate_fault(scenario) for _ in range(self.random.randint(1, 5))]
        if self.draw_flag(0.1):
            scenario["stream"]["live_delay_ms"] = self.random.choice([2000, 3000, 6000, 10000])
        return scenario
