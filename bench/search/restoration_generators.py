"""Draws scenarios in which most of the pool fails. The hostile ranges test restoration in too few of theirs."""

from search.generator import DOWN_ACTIONS, ScenarioGenerator, Table

RESTORATION_LIMIT_S = 2
WINDOW_DURATION_S = 30


class MassFailureGenerator(ScenarioGenerator):
    """All but at most three seeders fail, in most scenarios at about the same time as the publisher."""

    def generate_audience(self) -> list[Table]:
        return [{"name": "home", "count": round(self.draw_logarithmic(5, 30)), "join_s": [0, 3],
                 "loss_percent": [0, 10], "rtt_ms": [20, 300]}]

    def generate_failure(self, action: str, target: str, count: int, at_s: float) -> Table:
        return {"action": action, "target": target, "count": count, "at_s": round(at_s, 2),
                "duration_s": self.draw_logarithmic(0.2, 4)}

    def generate_pool(self, demand_mbps: float, at_s: float) -> tuple[Table, list[Table]]:
        """Returns the seeder group and the faults."""
        count = round(self.draw_logarithmic(4, 16))
        cap_mbps = demand_mbps / self.draw_number(0.2, 0.7) / count
        failed_count = count - self.random.randint(0, 3)
        faults = [self.generate_failure(self.random.choice(["kill", "kill", "stop"]), "edge", failed_count, at_s)]
        if self.draw_flag(0.7):
            action = self.random.choice(DOWN_ACTIONS)
            faults.append(self.generate_failure(action, "publisher", 1, at_s + self.draw_number(-7, 1)))
        return {"count": count, "upload_cap_mbps": [round(cap_mbps * 0.8, 2), round(cap_mbps * 1.2, 2)]}, faults

    def generate_scenario(self) -> Table:
        viewers = self.generate_audience()
        at_s = self.draw_number(12, 34)
        seeders, faults = self.generate_pool(self.compute_audience_demand_mbps(viewers), at_s)
        seeders = self.draw_optional_ranges(0.5, rtt_ms=(0, 60), loss_percent=(0, 3)) | seeders
        return {"seed": self.seed, "duration_s": round(at_s) + 10, "viewers": viewers, "faults": faults,
                "stream": {"bitrate_kbps": self.bitrate_kbps, "size_variation": 0.2},
                "seeders": [{"name": "edge", **seeders}]}


class SmallSeederGenerator(MassFailureGenerator):
    """At least three quarters of a pool restart, whose seeders have caps of about the stream's rate."""

    def generate_pool(self, demand_mbps: float, at_s: float) -> tuple[Table, list[Table]]:
        capacity_mbps = demand_mbps / self.draw_number(0.3, 0.7)
        count = min(max(round(capacity_mbps / self.stream_mbps / self.draw_number(0.35, 2)), 12), 40)
        fault = self.generate_failure("kill", "edge", self.random.randint(count * 3 // 4, count), at_s)
        return {"count": count, "upload_cap_mbps": round(capacity_mbps / count, 2)}, [fault]


class TightRestorationGenerator(MassFailureGenerator):
    """Without a publisher, one or two holders need 50 to 90% of their links to restore the window in time."""

    def generate_audience(self) -> list[Table]:
        return [{"name": "home", "count": 1, "loss_percent": [0, 0]}]

    def generate_pool(self, demand_mbps: float, at_s: float) -> tuple[Table, list[Table]]:
        holder_count, failed_count = self.random.randint(1, 2), round(self.draw_logarithmic(2, 20))
        window_mbit = min(int(at_s), WINDOW_DURATION_S) * self.stream_mbps
        rate_mbps = round(window_mbit / RESTORATION_LIMIT_S / holder_count / self.draw_number(0.5, 0.9), 2)
        seeders = {"count": holder_count + failed_count, "upload_cap_mbps": rate_mbps}
        if self.draw_flag(0.25):
            seeders |= {"uplink_mbps": rate_mbps, "upload_cap_mbps": 4 * rate_mbps}
        return seeders, [{"action": "partition", "target": "publisher", "at_s": at_s, "duration_s": 8},
                         self.generate_failure("kill", "edge", failed_count, at_s)]


class RepeatedFailureGenerator(MassFailureGenerator):
    """Most seeders are cut off from the publisher, and more of them restart while others still catch up."""

    def generate_pool(self, demand_mbps: float, at_s: float) -> tuple[Table, list[Table]]:
        count = self.random.randint(7, 12)
        cap_mbps = round(demand_mbps / count + self.stream_mbps * self.draw_number(2, 8), 2)
        faults = [{"action": "isolate_from_publisher", "target": "edge", "count": count - 1, "at_s": 5}]
        faults += [self.generate_failure("kill", "edge", count // 2, at_s + offset_s) for offset_s in (-4, 0, 4)]
        return {"count": count, "upload_cap_mbps": cap_mbps}, faults
