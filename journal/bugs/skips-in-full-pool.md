# Steady skips after a crowd joined a full pool

Found by check_alerts.py, in one of two runs: after 60 viewers joined 30 on six seeders of 40 Mbit/s, those that had started skipped 0.9
segments a second. Twelve more real runs and 120 simulated ones on good links had no such viewer. With links of up to 300 ms and
10% loss, the simulator shows it, and four such viewers were traced there.

**Cause.** A new viewer with grants for a quarter or half of the stream kept them while it held most of a segment. It then played that
segment, which entitled it to the failover reserve. Those that came after the reserve was full had begun a stream that they could not
continue.

**Fix.** A viewer does not play its first segment while partial grants give it under 95% of the stream's rate, and returns them like
any refused viewer. It reports no skips while it waits.

| 140 simulated crowds | before | now |
| --- | --- | --- |
| viewers that kept skipping | 27 | 0 |
| skips of viewers that started | 910 | 19 |
| viewers that started, per run | 51.7 | 50.8 |
| mean time to the first segment | 2.5 s | 3.1 s |

**Cost.** The last two rows. The difference in viewers stays in the failover reserve.

**What failed.** Applying the rule to viewers that awaited the stream's start, whose missed segments count anyway, raised their skips
from 24 to 58 in eight full pools. They keep their grants as before.

**Test.** `OverloadTest.ViewerWithPartialGrantsWaitsInsteadOfStarting`.
