"""Draws splits of two sites with a second failure, which may precede the standby's first commit."""

from search.generator import DOWN_ACTIONS, ScenarioGenerator, Table

DURATION_S = 36
VIEWER_COUNT = 15


class SplitScenarioGenerator(ScenarioGenerator):
    """The standby's site `west` gets the higher epoch. The site `east` never fails, and can carry the audience."""

    def generate_server_faults(self, start_s: float) -> list[Table]:
        kind = self.random.choice(["publisher", "feed", "seeders", "site", "restarted_site"])
        fault: Table = {"action": self.random.choice(DOWN_ACTIONS), "target": "west", "at_s": start_s}
        if self.draw_flag(0.5):
            fault["duration_s"] = self.draw_logarithmic(0.5, 15)
        if kind == "restarted_site":
            outage_s = self.draw_logarithmic(0.2, 4)
            return [{"action": "kill", "target": "west", "at_s": start_s, "duration_s": outage_s},
                    fault | {"at_s": round(start_s + outage_s + self.draw_number(1, 8), 2)}]
        if kind == "seeders":
            return [fault | {"target": "far", "count": self.random.randint(3, 5)}]
        if kind == "feed":
            fault["action"] = "lose_feed"
        return [fault if kind == "site" else fault | {"target": "standby"}]

    def generate_scenario(self) -> Table:
        split_s = self.draw_number(6, 8)
        faults: list[Table] = [{"action": "split", "target": "west", "at_s": split_s}]
        if self.draw_flag(0.5):
            faults[0]["duration_s"] = self.draw_number(3, 18)
        has_viewer_fault = self.draw_flag(0.3)
        if has_viewer_fault:
            faults.append({"action": self.random.choice(["pause", "partition"]), "target": "home",
                           "count": VIEWER_COUNT // 3, "at_s": round(split_s + self.draw_number(-1, 8), 2),
                           "duration_s": self.draw_logarithmic(0.5, 8)})
        if not has_viewer_fault or self.draw_flag(0.7):
            faults += self.generate_server_faults(round(split_s + self.draw_logarithmic(0.3, 5), 2))
        return {
            "seed": self.seed, "duration_s": DURATION_S, "stream": {"keyframe_interval_s": self.random.randint(1, 2)},
            "publisher": {"standby": True, "standby_offset_ms": [-300, 300], "site": "east", "standby_site": "west",
                          "standby_feed": "independent" if self.draw_flag(0.2) else "same"},
            "seeders": [{"name": name, "site": site, "count": 5, "upload_cap_mbps": 100, "rtt_ms": [0, 20]}
                        for name, site in (("near", "east"), ("far", "west"))],
            "viewers": [{"name": "home", "count": VIEWER_COUNT, "join_s": [0, 2],
                         "loss_percent": self.draw_range(0, 10), "rtt_ms": self.draw_range(20, 300)}],
            "faults": faults}
