# A viewer reported skips late while one seeder was left

Found by an independent check of a record under random faults, at 9b6d954 (hostile seed 94001, one of ten runs). Five of seven seeders
were cut off for 9 s, a sixth was paused, and the last had just restarted. A viewer with 10% loss and 240 ms reported nothing for 7 s,
and then one skip 1.17 s after its deadline. That run's record is gone, so the cause is that of simulations of the same faults.

**Cause.** With under three seeders nothing is published, so a Welcome has no news, and only a connection announces segments. A restarted
seeder without peers offers no rate for 1.6 s. By then the viewer's search had backed off, and probed its seven candidates in turn,
dead or not. The live one had a probe every 1 to 2 s, of which 19% fail.

**Fix.** While a starved viewer has under three responsive candidates, the first probe of each round goes to one of those. The number of
probes is unchanged. Counting a candidate as responsive for five unanswered probes instead of two gained nothing.

| from the restart until a viewer has that sender (simulated, 1,590 viewers) | median | 90% | 99% | maximum |
| --- | --- | --- | --- | --- |
| before | 1.9 s | 2.6 s | 4.1 s | 6.1 s |
| after | 1.8 s | 2.0 s | 2.5 s | 3.7 s |

On real processes (three runs of 24 viewers), the longest time between a viewer's events fell from 4.9 to 2.6 s.

**Limit.** A viewer learns of no unpublished segment while the only seeder is paused or refuses it. `deadline` counts from when it knows of one.

**Test.** `DelayedRecordTest.ViewersReturnToTheOnlyLiveSeederAfterItsRestart`.
