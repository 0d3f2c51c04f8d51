"""Draws scenarios whose links change within the ranges for which the product is specified."""

from search.generator import DOWN_ACTIONS, ScenarioGenerator, Table

DURATION_S = 50
# A wrong model of a link costs segments only 10 to 15 s after the change.
FAULT_PERIOD_S = (12, 32)
MAX_LOSS_PERCENT = 10
RTT_RANGE_MS = [20, 290]  # The seeders add up to 10 ms.
MIN_CAP_MBPS = 16


class LinkChangeGenerator(ScenarioGenerator):
    """One to three changes of all home links, of one seeder's link, or of the working seeders and publisher."""

    def draw_bitrate_kbps(self) -> int:
        return 4000

    def generate_viewers(self, name: str, count: int) -> Table:
        choose = self.random.choice
        return {"name": name, "count": count, "join_s": [0, 6], "downlink_mbps": [12, 100],
                "loss_percent": [0, choose([1, MAX_LOSS_PERCENT])], "rtt_ms": choose([[20, 60], RTT_RANGE_MS]),
                "loss_burst_packets": [1, choose([1, 1, 3])], "jitter_ms": [0, choose([0, 0, 10, 30])],
                "reorder_percent": choose([0, 0, 1]), "duplicate_percent": choose([0, 0, 1]),
                "clock_drift_ppm": [-100, 100]}

    def generate_faults(self, failed_count: int) -> list[Table]:
        home_links: Table = {"action": "set_link", "target": "home", "count": "all"}
        seeder_link: Table = {"action": "set_link", "target": "edge", "select": "busiest"}
        faults: list[Table] = [
            home_links | {"loss_percent": [0, MAX_LOSS_PERCENT]},
            home_links | {"rtt_ms": RTT_RANGE_MS},
            home_links | {"loss_percent": [0, MAX_LOSS_PERCENT], "rtt_ms": RTT_RANGE_MS},
            home_links | {"downlink_mbps": [9, 14]},
            home_links | {"action": "rebind"},
            seeder_link | {"loss_percent": self.random.choice([10, 30, 60])},
            seeder_link | {"uplink_mbps": self.random.choice([0.5, 2, 8])},
            {"action": self.random.choice(DOWN_ACTIONS), "target": "edge", "count": max(failed_count, 1),
             "select": "busiest", "duration_s": self.draw_number(0.3, 10)},
            {"action": self.random.choice([*DOWN_ACTIONS, "lose_feed"]), "target": "active_publisher",
             "duration_s": self.draw_number(0.5, 10)}]
        return [fault | {"at_s": self.draw_number(*FAULT_PERIOD_S)}
                for fault in self.random.sample(faults, self.random.randint(1, 3))]

    def generate_scenario(self) -> Table:
        seeder_count, viewer_count = self.random.randint(8, 40), self.random.randint(50, 110)
        failed_count = self.random.randint(0, seeder_count // 4)
        capacity_mbps = viewer_count * self.compute_demand_mbps(MAX_LOSS_PERCENT, 0) / self.draw_number(0.35, 0.8)
        cap_mbps = round(max(capacity_mbps / (seeder_count - failed_count), MIN_CAP_MBPS), 2)
        return {"seed": self.seed, "duration_s": DURATION_S,
                "stream": {"size_variation": self.random.choice([0, 0.1, 0.2]),
                           "keyframe_interval_s": self.random.choice([1, 1, 2])},
                "publisher": {"standby": True, "standby_offset_ms": [-300, 300]},
                "seeders": [{"name": "edge", "count": seeder_count, "upload_cap_mbps": cap_mbps, "rtt_ms": [0, 10],
                             "queue_ms": self.random.choice([3, 5, 20, 20, 100])}],
                "viewers": [self.generate_viewers("home", viewer_count)], "faults": self.generate_faults(failed_count)}
