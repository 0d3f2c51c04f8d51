# Under jitter, a viewer does not yield in a crowded queue (open)

Found by an independent review, in the simulator. Beside 32 TCP flows on 8 Mbit/s, a viewer takes more than the promised two shares per sender.

| jitter, three seeds | 0.2.0 | now | attempt |
| --- | --- | --- | --- |
| none | 1.1 | 1.1 to 1.2 | 1.1 to 1.2 |
| 5 ms | 4.9 to 6.0 | 3.9 to 5.1 | 1.6 |
| 15 ms | 2.6 to 3.9 | 1.9 to 2.6 | 1.3 to 1.4 |

**Cause.** The queue is always nearly full, so its delay passes for the route's. The remaining rule, for unexplained loss, needs pacing
below a measured capacity, and jitter prevents that measurement.

**Attempt.** Applying that rule to every paced viewer gave the last column. But jitter and random loss then pass for other flows:
viewers alone on narrow, lossy links skipped 18 of 10,800 segments, against none. It was not kept.

**Expected failure.** `NarrowLinkTest.KnownIssueTakesOverTwoTcpSharesPerSenderInACrowdedQueueUnderJitter`.
