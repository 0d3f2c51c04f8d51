"""Draws pools with several streams, whose viewers switch while publishers, seeders or a site fail."""

from search.brief_generator import SITES
from search.generator import DOWN_ACTIONS, ScenarioGenerator, Table

DURATION_S = 36
SITE_SEEDER_COUNT = 4
VIEWER_COUNT = 60
UTILIZATION = 0.7  # Of two sites, with replication.


class StreamsScenarioGenerator(ScenarioGenerator):
    """Every stream has a standby in another site, so no single failure needs to cost a segment."""

    def draw_bitrate_kbps(self) -> int:
        return 1000

    def generate_streams(self) -> list[Table]:
        tables: list[Table] = [{"name": "league/match", "count": self.random.randint(2, 10)},
                               {"name": "cup/early", "duration_s": self.random.randint(8, 24)},
                               {"name": "cup/final", "start_s": self.draw_number(0, 12)}]
        return [table | dict(zip(("site", "standby_site"), self.random.sample(SITES, 2))) for table in tables]

    def generate_failure(self) -> Table:
        fault: Table = {"at_s": self.draw_number(17, 24), "duration_s": self.draw_logarithmic(0.3, 12),
                        "action": self.random.choice(DOWN_ACTIONS)}
        targets: list[Table] = [{"target": self.random.choice(SITES)},
                                {"target": "active_publisher", "stream": "cup/final"},
                                {"target": "publisher", "stream": "league", "count": "all"},
                                {"target": "edge0", "count": self.random.randint(1, SITE_SEEDER_COUNT)}]
        return fault | self.random.choice(targets)

    def generate_scenario(self) -> Table:
        streams = self.generate_streams()
        viewers: list[Table] = [{"name": "home", "count": VIEWER_COUNT, "join_s": [0, 8],
                                 "zipf_exponent": self.draw_number(0, 2), "switch_every_s": [3, 60],
                                 "loss_percent": self.draw_range(0, 10), "rtt_ms": self.draw_range(20, 250)}]
        seeder_count = SITE_SEEDER_COUNT * (len(SITES) - 1)
        demand_mbps = (self.compute_audience_demand_mbps(viewers) / seeder_count
                       + self.stream_mbps * sum(table.get("count", 1) for table in streams))
        return {"seed": self.seed, "duration_s": DURATION_S, "streams": streams, "sites": {"rtt_ms": [10, 80]},
                "stream": {"bitrate_kbps": self.bitrate_kbps, "keyframe_interval_s": self.random.randint(1, 2)},
                "publisher": {"standby": True, "standby_offset_ms": [-300, 300], "input_queue_s": 8},
                "seeders": [{"name": f"edge{index}", "site": site, "count": SITE_SEEDER_COUNT,
                             "upload_cap_mbps": round(demand_mbps / UTILIZATION, 2)}
                            for index, site in enumerate(SITES)],
                "viewers": viewers,
                "faults": [{"action": "switch", "target": "home", "stream": "cup/final", "fraction": 0.33,
                            "at_s": self.draw_number(14, 22), "spread_s": self.draw_number(0, 10)},
                           self.generate_failure()]}
