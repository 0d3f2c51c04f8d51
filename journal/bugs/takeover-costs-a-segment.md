# A takeover can cost a distant viewer a segment

Found by simulations of site failures, and still open (`KnownIssueTest.TakeoverCanCostASegment`). All figures are simulated.

**Cause.** The test's viewers have 10% loss, 300 ms and 1.29 times their demand. A site takes the publisher and a third of the pool
with it, which leaves 82% utilization. That costs each viewer 0.6 s of its 1.25 s of slack, and it regains about 60 ms per segment.
Meanwhile its last repair rounds need copies, which take most of the pool's spare capacity. No single condition suffices:

| variant | seeds | skips after the first fault |
| --- | --- | --- |
| The test's scenario | 42 | 71 |
| Only the publishers fail, or only the seeders | 40 each | 0 |
| Twice the caps | 30 | 0 |
| Links of 8 Mbit/s instead of 6 | 30 | 2 |

150 scenarios of `--ranges takeover` from seed 7001 skipped none of 608,382 segments.

**Attempts**, on the same 42 seeds. Neither was kept.

| change | skips |
| --- | --- |
| A viewer adds a sender as soon as the others' uncommitted capacity is under 1.3 or 1 times its demand, not 1.4 s after the failure | 66 and 97 |
| Narrow links move to the restarted site as readily as wide ones, so that the second failure takes fewer of their senders | 29 |

The second helps only after an earlier restart, 10 of its runs still break `recovery`, and it makes all narrow links change senders more often.
