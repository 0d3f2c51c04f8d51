"""Draws pools with several named streams, viewers that switch, rolling restarts and simultaneous takeovers."""

from search.generator import DOWN_ACTIONS, ScenarioGenerator, Table

DURATION_S = 32
SITE_COUNT = 3


class CatalogScenarioGenerator(ScenarioGenerator):
    """Every publisher is in site0 and has a standby in site1. Two sites can carry the audience and the copies."""

    def generate_server_fault(self) -> Table:
        site_index = self.random.randrange(SITE_COUNT)
        outage: Table = {"action": self.random.choice(DOWN_ACTIONS), "duration_s": self.draw_logarithmic(0.3, 15)}
        faults: list[Table] = [
            outage | {"target": f"site{site_index}"},
            outage | {"target": "publisher", "count": "all"},
            outage | {"target": "publisher", "stream": "league/match1"},
            {"action": self.random.choice(["stop", "kill"]), "target": f"edge{site_index}", "duration_s": 0.5,
             "repeat_every_s": self.draw_number(3, 6)}]
        return self.random.choice(faults) | {"at_s": self.draw_number(8, 16)}

    def generate_scenario(self) -> Table:
        stream_count = self.random.randint(2, 12)
        site_size = self.random.randint(3, 6)
        viewers: Table = {"name": "home", "count": self.random.randint(20, 80), "join_s": [0, 5],
                          "switch_every_s": [10, 60], "loss_percent": self.draw_range(0, 10),
                          "rtt_ms": self.draw_range(20, 300)}
        viewer_mbps = self.compute_audience_demand_mbps([viewers]) / ((SITE_COUNT - 1) * site_size)
        copy_mbps = (stream_count + 1) * self.stream_mbps * (site_size - 3) / site_size
        cap_mbps = round(max((viewer_mbps + copy_mbps) / self.draw_number(0.2, 0.8), 5 * self.stream_mbps), 2)
        return {
            "seed": self.seed, "duration_s": DURATION_S, "stream": {"bitrate_kbps": self.bitrate_kbps},
            "sites": {"rtt_ms": self.draw_range(10, 120)},
            "publisher": {"standby": True, "site": "site0", "standby_site": "site1"},
            "streams": [{"name": "league/match", "count": stream_count},
                        {"name": "cup/final", "start_s": self.random.randint(0, 12),
                         "duration_s": self.random.randint(8, 20)}],
            "seeders": [{"name": f"edge{index}", "site": f"site{index}", "count": site_size,
                         "upload_cap_mbps": cap_mbps} for index in range(SITE_COUNT)],
            "viewers": [viewers],
            "faults": [self.generate_server_fault(),
                       {"action": "switch", "target": "home", "stream": "league/match2", "fraction": 0.33,
                        "spread_s": self.draw_number(1, 10), "at_s": self.draw_number(6, 14)}]}
