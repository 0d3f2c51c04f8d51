"""Draws scenarios whose home links fade as cellular and satellite links do."""

import math

from search.generator import Table
from search.link_change_generator import DURATION_S, LinkChangeGenerator


class FadeGenerator(LinkChangeGenerator):
    """Adds fades of some or all home links, each in up to three steps, to the changes of LinkChangeGenerator."""

    def generate_viewers(self, name: str, count: int) -> Table:
        return super().generate_viewers(name, count) | {"queue_ms": self.random.choice([100, [100, 2000]])}

    def generate_faults(self, failed_count: int) -> list[Table]:
        faults = super().generate_faults(failed_count)[:1]
        time_s = self.draw_number(0, 12)
        while time_s < DURATION_S:
            count = self.random.choice(["all", 20])
            for _ in range(self.random.randint(1, 3)):
                duration_s = self.draw_number(0.2, 3)
                rate_mbps = round(math.exp(self.random.uniform(math.log(0.1), math.log(6))), 2)
                faults.append({"at_s": round(time_s, 3), "action": "set_link", "target": "home", "count": count,
                               "downlink_mbps": [rate_mbps, 2 * rate_mbps], "duration_s": duration_s})
                time_s += duration_s
            time_s += self.draw_number(2, 15)
        return faults
