"""Draws pools in two to five sites, whose seeders know their sites, and failures of whole sites."""

from search.generator import DOWN_ACTIONS, ScenarioGenerator, Table

DURATION_S = 30


class SiteScenarioGenerator(ScenarioGenerator):
    """The pool can carry the audience without its largest site."""

    def generate_site_fault(self, site_index: int) -> Table:
        fault: Table = {"action": self.random.choice([*DOWN_ACTIONS, "kill", "split"]), "target": f"site{site_index}"}
        if self.draw_flag(0.15):
            fault = {"action": "isolate_from_publisher", "target": f"edge{site_index}", "count": "all"}
        elif self.draw_flag(0.2):
            fault = {"action": "kill", "target": f"edge{site_index}", "count": 3, "select": "busiest"}
        if self.draw_flag(0.5):
            fault["duration_s"] = self.draw_logarithmic(0.5, 10)
        return fault | {"at_s": self.draw_number(8, 14)}

    def generate_scenario(self) -> Table:
        site_count = self.random.randint(2, 5)
        mean_size = self.draw_logarithmic(3, 50)
        sizes = [max(1, round(mean_size * self.draw_number(0.5, 1.5))) for _ in range(site_count)]
        viewers: list[Table] = [
            {"name": f"home{index}", "site": f"site{index}", "count": self.random.randint(5, 30), "join_s": [0, 5],
             "loss_percent": self.draw_range(0, 10), "rtt_ms": self.draw_range(20, 150)} for index in range(site_count)]
        capacity_mbps = self.compute_audience_demand_mbps(viewers) / self.draw_number(0.2, 0.8)
        cap_mbps = round(max(capacity_mbps / (sum(sizes) - max(sizes)), 6 * self.stream_mbps), 2)
        return {
            "seed": self.seed, "duration_s": DURATION_S, "stream": {"bitrate_kbps": self.bitrate_kbps},
            "sites": {"rtt_ms": self.draw_range(10, 150)},
            "publisher": {"standby": True, "site": "site0", "standby_site": "site1"},
            "seeders": [{"name": f"edge{index}", "site": f"site{index}", "count": size, "upload_cap_mbps": cap_mbps,
                         "rtt_ms": [0, 4]} for index, size in enumerate(sizes)],
            "viewers": viewers,
            "faults": [self.generate_site_fault(self.random.choice([0, self.random.randrange(site_count)]))]}
