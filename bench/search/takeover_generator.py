"""Draws scenarios with one failure of the active publisher beside a standby on the same feed."""

from search.brief_generator import SITES
from search.generator import DOWN_ACTIONS, ScenarioGenerator, Table

# The seed modulo their number selects one.
FAILURES = [*((action, "publisher") for action in (*DOWN_ACTIONS, "lose_feed")),
            ("split", SITES[0]), ("split", SITES[1]), ("kill", SITES[0])]
SITE_SEEDER_COUNT = 6
UTILIZATION = 0.75  # Of the whole pool, or of two sites if the failure affects the third.


class TakeoverScenarioGenerator(ScenarioGenerator):
    """The links of scenarios/match.toml, any phase of a segment, and feeds that differ by up to 300 ms."""

    def draw_bitrate_kbps(self) -> int:
        return 4000

    def generate_scenario(self) -> Table:
        viewers: list[Table] = [{"name": "home", "count": 150, "join_s": [0, 5], "downlink_mbps": [12, 100],
                                 "loss_percent": [0, 10], "rtt_ms": [20, 280], "path_rtt_ms": [0, 20],
                                 "jitter_ms": [0, 10], "clock_offset_ms": [-60000, 60000]}]
        action, target = FAILURES[self.seed % len(FAILURES)]
        seeder_count = SITE_SEEDER_COUNT * (len(SITES) - (target in SITES))
        cap_mbps = round(self.compute_audience_demand_mbps(viewers) / UTILIZATION / seeder_count, 2)
        return {"seed": self.seed, "duration_s": 28,
                "stream": {"size_variation": 0.15, "keyframe_interval_s": self.random.randint(1, 2)},
                "publisher": {"standby": True, "standby_offset_ms": self.draw_number(-300, 300), "site": SITES[0],
                              "standby_site": SITES[1], "input_queue_s": 8},
                "seeders": [{"name": f"edge{index}", "site": site, "count": SITE_SEEDER_COUNT,
                             "upload_cap_mbps": cap_mbps, "rtt_ms": [0, 20]} for index, site in enumerate(SITES)],
                "viewers": viewers,
                "faults": [{"action": action, "target": target, "at_s": self.draw_number(12, 14),
                            "duration_s": self.draw_number(3, 8)}]}
