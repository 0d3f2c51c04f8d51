# A longer route passed for a fading link

Found by an independent test (`round_trip_step_skips_segments`), and bisected to 0e759d37. When home links' round trips rose from under 60 ms to over
200 ms, 12 to 35 of 7,040 segments were skipped. 0.3.0 skipped none.

**Cause.** The added delay exceeded `kLongDelay`, and a few Statuses then made the link count as buffering. In that state the route's delay counts as
busy time, so the capacity fell to 3 or 4 Mbit/s. Each pass also restarted the windows of the route detection, so the state lasted.

**Fix.** Four changes. The sweep is `MoreDownlinkLossBehindShortSeederQueuesCostsNoSegment` with every even delay from 110 to 230 ms: a step of the
downlink alone, with 10% loss and seeder queues of 3 ms. All figures are simulated, and each row includes the rows above it.

| change | skips in the sweep, of about 35,000 | the odd delays |
| --- | --- | --- |
| The route detection keeps running on a buffering link, where only a delay that the requests have too counts. This alone ends the regression. | 37 | |
| The loss before a switch to trains no longer counts as evidence of a shared bucket. | 26 | |
| A delay above 30 ms on a link without a measured capacity does not lower the pacing rate below the demand. | 2 | 8 |
| Packets of several bursts between two Statuses are no evidence of the viewer's own queue. | 0 | 2 |

The first change made that test fail at 170 ms. A coarser sweep showed that 0.4.0 fails too, at 4 of 31 delays, and had passed by its choice of four.
The other three changes came from tracing those failures. Single rows are noisy: one unlucky viewer skips up to 17 segments.

**Wrong guesses.** I first traced the viewer with the lowest rate, instead of the one that skipped, and read only the seconds after the step.
Its skips came 20 s later, from the second cause. These attempts were aimed at the wrong seconds, and are not in the code:

| attempt, on top of the first change | skips in the sweep |
| --- | --- |
| One window of delay samples for all paths, because a path among small senders needs 4 s to collect five | 22, and 13 with the second change |
| The same, and the drained time counts as lasting delay | 17 |
| The same window, and the round trip jumps after two long samples, or after one | 20, or 62 |
| The third change for any delay | It broke `UplinkJitterDoesNotMakeSendersCollide`, whose own queue needs the drain. |

**Results**, 0.4.0 and then the fix.

| check | 0.4.0 | fixed |
| --- | --- | --- |
| The script, on real processes | 12 to 35 | 0 of 7,038 |
| Its scenario, simulated, seeds 31 to 33 | 15, 11, 7 | 0, 0, 0 |
| The independent search, 150 fresh seeds, 575,000 segments | 47 in the 35 seeds that were run | 8, in two scenarios with seeder queues of 3 ms and caps under 31 Mbit/s, where 0.4.0 skips 6 and 0.3.0 none |
| The same search with all fixes of 0.4.1, 200 further seeds, 776,200 segments | 101, in 9 scenarios | 8, in 4 |
| Generated fades, and the same under jitter, seeds 31 to 33 | 251; 302 | 251; 301 |
| Half of the Lumos traces, two windows each, 30,846 segments | 523 | 523 |
| A step of the downlink alone by 110 to 230 ms, with large seeders and 400 viewers (first change only) | 0 | 0 |

**What remains.** After a step, jobs time out for about 2 s while the smoothed round trip follows, and their packets arrive twice. A viewer that is
paced at 1.2 times its demand can skip a segment for that.

**Tests.** `LinkChangeTest.LongerRouteIsNoFade` (19 skips without the fix), and `test_changing_links.py`, a sample of the `links` search, whose ranges
are those of the independent search. 0.4.0 skips 6, 21 and 30 on three of its seeds. Only 9 of 78 seeds with a rising round trip show the regression,
so the sample names those three.
