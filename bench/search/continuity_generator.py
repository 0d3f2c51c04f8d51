"""Draws small scenarios in which publishers must prove that they continue the stream, or report a break."""

from search.generator import DOWN_ACTIONS, ScenarioGenerator, Table

SITES = ("east", "west")
INTERRUPTIONS = ("stall", "restart")
LIVE_FEED_KEYS = ("standby_feed", "standby_offset_ms")
FEED_TRANSPORTS = ("srt", "srt", "udp", "rtp")
MAX_COPY_LAG_MS = 12000
# Late enough that a standby with a late copy can have measured its delay, or early enough that it cannot.
FIRST_FAULT_RANGES_S = ((0.3, 4), (4, 14), (26, 32))


def generate_encoder_periods(generator: ScenarioGenerator, duration_s: int, focus_s: float) -> list[Table]:
    """Returns `[[encoder]]` tables, most of which are in effect around `focus_s`."""
    periods: list[Table] = []
    action = generator.random.choices(["loop", "still", "filler", None], [9, 2, 2, 7])[0]
    if action:
        start_s = generator.random.choice([0, max(round(focus_s - generator.draw_number(-1, 15)), 0)])
        end_s = generator.random.choice([duration_s, round(focus_s + generator.draw_number(1, 12))])
        periods.append({"action": action, "at_s": start_s, "duration_s": max(end_s - start_s, 1)})
    if action == "loop":
        periods[0]["period_s"] = generator.random.choice(
            [0.2, 0.5, 1, 1, 2, 2, 3, 4, 5, 7, 12, 14, generator.draw_logarithmic(0.1, 15)])
    for interruption in INTERRUPTIONS:
        if generator.draw_flag(0.15):
            periods.append({"action": interruption, "at_s": round(max(focus_s + generator.draw_number(-6, 6), 1), 2),
                            "duration_s": generator.draw_logarithmic(0.2, 8)})
    return periods


def draw_standby_offset_ms(generator: ScenarioGenerator) -> int:
    low, high = generator.random.choices([(0, 300), (300, 2000), (2000, 12000), (12000, 16000)], [10, 4, 5, 1])[0]
    return generator.random.randint(low, high) * generator.random.choice([1, 1, -1])


def add_feed_draws(scenario: Table) -> Table:
    """Extends a scenario of another range. Its own draws stay as they are, so that a seed gives comparable runs."""
    generator = ScenarioGenerator(scenario["seed"] + 2**32)
    focus_s = generator.random.choice([fault["at_s"] for fault in scenario.get("faults", [])] or [1])
    scenario = scenario | {"encoder": generate_encoder_periods(generator, round(scenario["duration_s"]), focus_s)}
    if scenario.get("publisher", {}).get("standby") and scenario["publisher"].get("standby_feed") != "independent":
        scenario["publisher"] = scenario["publisher"] | {"standby_offset_ms": draw_standby_offset_ms(generator)}
    return scenario


class ContinuityScenarioGenerator(ScenarioGenerator):
    """Ample seeders and links at a low bitrate, so that a run is cheap and only the publishers' faults matter."""

    def draw_bitrate_kbps(self) -> int:
        return 300

    def generate_faults(self, start_s: float, has_standby: bool) -> list[Table]:
        kind = self.random.choices(["active", "both", "split", "servers", "seeders", "viewers"],
                                   [10, 3 * has_standby, 3 * has_standby, 3, 1, 2])[0]
        fault: Table = {"at_s": start_s, "duration_s": self.draw_logarithmic(0.2, 14)}
        action = self.random.choice([*DOWN_ACTIONS, "kill", "kill", "lose_feed", "lose_feed"])
        if kind == "active":
            return [fault | {"action": action, "target": "active_publisher"}]
        if kind == "both":
            return [fault | {"action": action, "target": target, "duration_s": self.draw_logarithmic(0.2, 14)}
                    for target in ("publisher", "standby")]
        if kind == "split":
            return [fault | {"action": "split", "target": SITES[1]}]
        if kind == "viewers":
            return [fault | {"action": self.random.choice(["pause", "partition"]), "target": "home", "count": 2}]
        targets = SITES if kind == "servers" else [f"{site}_edge" for site in SITES]
        return [fault | {"action": "kill", "target": target, "count": "all"} for target in targets]

    def generate_publisher(self) -> Table:
        publisher: Table = {"site": SITES[0], "input_queue_s": self.random.choice([0, 8]),
                            "keeps_state": self.draw_flag(0.5), "declares_feed_delay": self.draw_flag(0.3)}
        if self.draw_flag(0.75):
            publisher |= {"standby": True, "standby_site": SITES[1], "standby_offset_ms": draw_standby_offset_ms(self)}
            if self.draw_flag(0.1):
                publisher |= {"standby_feed": "independent", "standby_offset_ms": self.random.randint(-900, 900)}
        return publisher

    def generate_scenario(self) -> Table:
        publisher = self.generate_publisher()
        first_s = start_s = self.draw_number(*self.random.choices(FIRST_FAULT_RANGES_S, [2, 6, 2])[0])
        faults: list[Table] = []
        for _ in range(self.random.choice([1, 1, 2, 2, 3])):
            faults += self.generate_faults(start_s, "standby" in publisher)
            start_s = round(start_s + self.draw_logarithmic(0.3, 12), 2)
        duration_s = round(max(fault["at_s"] + fault["duration_s"] for fault in faults)) + self.random.choice([1, 9, 9])
        scenario: Table = {
            "seed": self.seed, "duration_s": max(duration_s, 12),
            "stream": {"bitrate_kbps": self.bitrate_kbps, "size_variation": self.random.choice([0, 0.3]),
                       "keyframe_interval_s": self.random.randint(1, 2)},
            "publisher": publisher, "encoder": generate_encoder_periods(self, duration_s, first_s),
            "seeders": [{"name": f"{site}_edge", "site": site, "count": 3, "upload_cap_mbps": 50, "rtt_ms": [0, 20]}
                        for site in SITES],
            "viewers": [{"name": "home", "count": 3, "loss_percent": [0, 3], "rtt_ms": [20, 150]},
                        {"name": "late", "count": 1, "join_s": [0, start_s], "rtt_ms": 40, "expects_refusals": True}],
            "faults": faults}
        if self.draw_flag(0.15):
            scenario["stream"]["input"] = "file"
            scenario["encoder"] = [period for period in scenario["encoder"] if period["action"] not in INTERRUPTIONS]
            scenario["publisher"] = {key: value for key, value in publisher.items() if key not in LIVE_FEED_KEYS}
        else:
            publisher["feed_transport"] = ScenarioGenerator(self.seed + 2**33).random.choice(FEED_TRANSPORTS)
        return scenario


class LateCopyScenarioGenerator(ContinuityScenarioGenerator):
    """Every standby has an undeclared delay of up to 12 s, which on half of the loops is whole iterations."""

    def generate_publisher(self) -> Table:
        return {"site": SITES[0], "input_queue_s": self.random.choice([0, 8]), "keeps_state": self.draw_flag(0.5),
                "standby": True, "standby_site": SITES[1]}

    def generate_scenario(self) -> Table:
        scenario = super().generate_scenario()
        scenario["stream"].pop("input", None)
        offset_ms = self.random.randint(0, MAX_COPY_LAG_MS)
        period_ms = round(1000 * sum(period.get("period_s", 0) for period in scenario["encoder"]))
        if 0 < period_ms <= MAX_COPY_LAG_MS and self.draw_flag(0.5):
            offset_ms = min(max(offset_ms // period_ms, 1) * period_ms + self.random.randint(0, 300), MAX_COPY_LAG_MS)
        scenario["publisher"]["standby_offset_ms"] = offset_ms * self.random.choice([1, -1])
        return scenario
