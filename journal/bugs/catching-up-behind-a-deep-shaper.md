# Catching up behind a shaper with a deep queue costs segments

**Found by** an independent test of links: 8 Mbit/s, a bucket of 32 KiB, a queue of 1 s, 280 ms and 9% loss. It is open.

**Cause.** The first bursts pass the bucket, so the viewer requests its backlog at 34 Mbit/s. The queue grows to 300 to 600 ms, and in some
viewers the capacity shows only after 4 s.

| attempt (simulated, three runs of 20 new viewers) | skips | startup p99 on a wide link |
| --- | --- | --- |
| None | 133 | 2.5 s |
| The bursts' rate counts up to twice the proven rate | 65 | 2.6 s |
| It does not count while two paths' round trips are inflated | 80 | 2.5 s |
| It never counts | 10 | 3.7 s |
| The pacing rate falls by up to 35% to drain the queue | 135 | 2.5 s |

None was kept: the only one that nearly removes the skips delays the start on wide links by over a second.

**Expected failure.** `KnownIssueTest.NewViewersSkipBehindAShaperWithADeepQueue`.
