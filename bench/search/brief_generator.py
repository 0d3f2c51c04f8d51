"""Draws scenarios within the ranges for which the product is specified, with a standby and finite CPUs."""

from search.generator import DOWN_ACTIONS, FINAL_PERIOD_S, ScenarioGenerator, Table

SITES = ("east", "west", "north")
# Seconds of one core per second, at the simulator's default costs.
CORES_PER_VIEWER = 1 / 2000
REPLICATION_CORES = 0.02
MAX_LINK_OUTAGE_S = 2.5
MAX_POOL_STALL_S = 1
# A publisher that has returned needs this much of its feed before it can replace the other.
STANDBY_WARM_UP_S = 5


class BriefScenarioGenerator(ScenarioGenerator):
    """4 Mbit/s, a 4 s delay, 0 to 10% loss, 20 to 300 ms, and at all times a working publisher or standby."""

    def draw_bitrate_kbps(self) -> int:
        return 4000

    def generate_viewers(self, name: str, count: int) -> Table:
        return {"name": name, "count": count, "join_s": [0, self.random.choice([2, 5, 10, 20])],
                "loss_percent": self.draw_range(0, 10), "rtt_ms": self.draw_range(20, 300),
                "downlink_mbps": self.draw_range(12, 100)} | self.draw_optional_ranges(
            0.2, queue_ms=(30, 300), loss_burst_packets=(1, 3), jitter_ms=(0, 10), clock_drift_ppm=(-100, 100))

    def generate_sites(self, viewers: list[Table]) -> list[Table]:
        """The utilization of the caps and of the CPUs stays under 85% after the loss of a site."""
        count = round(self.draw_logarithmic(3, 20))
        cap_mbps = self.compute_audience_demand_mbps(viewers) / (count * len(SITES)) / self.draw_number(0.2, 0.55)
        viewer_cores = sum(group["count"] for group in viewers) / (count * len(SITES)) * CORES_PER_VIEWER
        cores = (viewer_cores + REPLICATION_CORES) / self.draw_number(0.2, 0.55)
        return [{"name": f"edge{index}", "site": site, "count": count, "cpu_cores": round(cores, 4),
                 "upload_cap_mbps": round(cap_mbps + 2 * self.stream_mbps, 2), "rtt_ms": self.draw_range(0, 20)}
                for index, site in enumerate(SITES)]

    def generate_publisher_faults(self) -> list[Table]:
        """They do not overlap."""
        faults = []
        start_s = self.draw_number(STANDBY_WARM_UP_S, self.duration_s)
        while start_s < self.duration_s - FINAL_PERIOD_S:
            action, target = self.random.choice(
                [(action, "active_publisher") for action in (*DOWN_ACTIONS, "lose_feed")]
                + [(action, self.random.choice(SITES)) for action in ("split", "kill", "partition")])
            duration_s = self.draw_logarithmic(0.5, 15)
            faults.append({"action": action, "target": target, "at_s": start_s, "duration_s": duration_s})
            start_s = round(start_s + duration_s + self.draw_number(STANDBY_WARM_UP_S, 20), 2)
        return faults

    def generate_other_faults(self, scenario: Table) -> list[Table]:
        """Returns the tables of one failure of seeders, one outage of home links or one stall of the pool."""
        kind = self.random.choices(["seeders", "links", "pool"], [6, 2, 1])[0]
        faults: list[Table]
        if kind == "seeders":
            faults = [{"action": self.random.choice(DOWN_ACTIONS), "select": self.random.choice(["random", "busiest"]),
                       "target": self.random.choice(scenario["seeders"])["name"], "count": self.random.randint(1, 2),
                       "duration_s": self.draw_logarithmic(0.2, 15)}]
        elif kind == "links":
            group = self.random.choice(scenario["viewers"])
            faults = [{"action": "partition", "target": group["name"], "count": self.random.randint(1, group["count"]),
                       "duration_s": self.draw_number(0.2, MAX_LINK_OUTAGE_S)}]
        else:
            duration_s = self.draw_number(0.2, MAX_POOL_STALL_S)
            faults = [{"action": "pause", "target": group["name"], "count": "all", "duration_s": duration_s}
                      for group in scenario["seeders"]]
        start_s = self.draw_number(1, self.duration_s - FINAL_PERIOD_S)
        return [fault | {"at_s": start_s} for fault in faults]

    def generate_scenario(self) -> Table:
        viewers = self.generate_audience()
        scenario: Table = {
            "seed": self.seed, "duration_s": self.duration_s,
            "stream": {"size_variation": self.random.choice([0, 0.2]),
                       "keyframe_interval_s": self.random.randint(1, 2)},
            "publisher": {"standby": True, "standby_offset_ms": [-300, 300], "site": SITES[0], "standby_site": SITES[1],
                          "input_queue_s": self.random.choice([0, 8, 60]), "cpu_cores": 1},
            "seeders": self.generate_sites(viewers), "viewers": viewers, "faults": self.generate_publisher_faults()}
        for _ in range(self.random.randint(1, 3)):
            scenario["faults"] += self.generate_other_faults(scenario)
        return scenario
