# A rise of random loss passed for other flows behind a policer

**Found by** an independent test of recovery: `loss_step_skips_behind_short_seeder_queues`.

**Cause.** A seeder's bursts take 6 ms of its cap, so an uplink queue of 3 ms drops their tails. The viewer sees a policer.
Since 1a72713, which added the rule (found by reading, not by bisection), all loss beyond that of the requests then means other flows, and the requests' loss was
averaged over a minute. A real policer had the same fault.

**Fix.** The verdict also needs bursts that lose more of their tails than of their heads, as in an empty bucket and never by
chance. Among trains, bursts are five times as frequent while that is undecided. The requests' loss starts again when it rises.

New viewers of such seeders also lost 30% for 3 s, because a job that leaves in several bursts often keeps its own tail. The
tail of its first burst now counts too: 40 skips of 73,696 became 11, in 80 simulated starts with 3 ms queues. After an
overflow, the pacing search keeps up to 1.5 times the demand: 15 skips of 32,477 became 7 on distant, lossy, shallow links.

**What failed** (simulated).
- Without a margin of one standard error, chance passed the test of the tails within seconds.
- Requiring that margin also to keep a verdict, and above 12% loss, raised the overhead behind a policer of 3 Mbit/s from 26 to
  37%. I first blamed the additional bursts. It is now 29%.
- Keeping bursts from growing while tails are lost gained nothing. Delaying a lagging start by 3 s in place of 2 removed
  10 skips, but viewers then played 660 segments fewer.

**Open.** Viewers of seeders with queues of 3 to 5 ms can still skip in their first seconds. With those queues, loss in the
downlink alone can still pass for other flows: up to 9 skips of 600.

**Shorter bursts at the seeder** remove the skips of new viewers, but cost more elsewhere, and were taken out again (simulated).
The starts have 10% loss and 290 ms, and seeders of 30 Mbit/s with 3 ms queues.

| seeder, eight seeds | skips | overhead |
| --- | --- | --- |
| as it is | 53 of 2,528 | 50% |
| saves only 3 ms of tokens while idle | 37 of 2,530 | 48% |
| and sends bursts of 3 ms, or of eight packets within 6 ms | 0 of 2,942 | 29% |

For all clients, that about doubled the skips when a publisher's uplink falls to 4 Mbit/s: 944 of 16,800, against 436 at a nearby
commit. For viewers only, the discarded tokens left spare copies 5% of the cap where a test requires 18%. Both split more jobs at
ordinary seeders, and `MoreLossBehindAPolicerOrAShortQueueIsNotCongestion` then skipped 12 and 17 segments. A seeder would have to
measure its queue, and shorten its bursts only then.

**Tests.** `LinkChangeTest.MoreLossBehind*`, `SplitOverflowTest`.
