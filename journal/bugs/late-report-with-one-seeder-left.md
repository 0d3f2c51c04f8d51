# Viewers reported skips late while one seeder was left

Found by an independent check of a record under random faults, at 9b6d954 (hostile seed 94001, one of ten runs). Five of seven seeders
were cut off for 9 s, a sixth was paused, and the last had just restarted. A viewer with 10% loss and 240 ms reported nothing for 7 s.
That run's record is gone. Simulations of the same faults and a second independent test of the core showed two causes.

With under three seeders nothing is published, so a Welcome has no news, and only a Status announces segments.

**A full seeder.** A viewer does not connect to a seeder that offers no rate, so it was silent for the whole outage. Now a viewer that has
heard no commit and no sender for 1 s opens a connection without a grant, for one Status, at most twice a second.

**A seeder among dead ones.** The viewer's search backed off, and probed all candidates in turn. The live one of seven had a probe every
1 to 2 s, of which 19% fail. While under three candidates have answered within 4 s, the first probe of each round now goes to one that
offered nothing. A viewer that waits for capacity adds that probe to its single one. Counting unanswered probes instead took too long
in a pool of 24. Preferring seeders that lack CPU time failed two cases of `BusyPoolTest`.

| simulated | before | after |
| --- | --- | --- |
| Viewers with a report over 1 s late, with one or two full seeders left of 7 | 249 of 2,140, by up to 11.6 s | 30, by up to 3.9 s |
| The same of 24 | 262 of 860, by up to 11.6 s | 42, by up to 7.2 s |
| From the only seeder's restart until 99% of 1,590 viewers have it. It refuses for 1.6 s. | 4.1 s | 2.5 s |

On real processes, 5 of 20 viewers of a full seeder fell silent before, and none after.

**The seeder that answered last.** A viewer that had not heard the live seeder for 4 s probed in turn again. Of 160 viewers in a pool of 24:

| change, each with the previous ones | viewers with a late report |
| --- | --- |
| The candidate that answered last counts as responsive, however long ago. | 7 |
| A draining seeder's answer does not count. | 4 |
| A removed sender, whose offer is spent, is preferred like one that refuses. | 1 |
| A sender's last acknowledgement counts as its answer. | 0, and 3 after unrelated changes |

**The rest** had four causes, all found in the Welcomes that single viewers received.

| change, each with the previous ones | viewers with a late report, of 800 |
| --- | --- |
| None | 13 |
| Draining senders start the sweep of all candidates, as silent ones do. While nothing is published, a viewer takes even a small offer, because only a connection announces segments. | 7 |
| A waiting viewer then polls twice a second, whether or not Welcomes arrive: the Status after each can be lost too. | 2 |
| So does a playing viewer without a sender, whose search had backed off to a second. | 0, and 0 of 1,200 |

A seeder that is short of CPU time is not asked for a Status.

**Tests.** In `DelayedRecordTest`: `ViewersThatTheOnlyLiveSeederRefusesKeepReporting`, `ViewersReturnToTheOnlyLiveSeederAfterItsRestart` and `ViewersKeepTheOnlyLiveSeederOfALargerPool`.
