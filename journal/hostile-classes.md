# The classes of the hostile search's failures

Seeds 8200001 to 8201000, simulated with the fix of [a late publisher](bugs/late-publisher.md). `recovery` fails in 40 scenarios, against 48 before
that fix and its change of the checker. The classes are model-labelled, by the first row that fits a scenario's first forbidden skip.

| class | scenarios | examples | expected failure |
| --- | --- | --- | --- |
| A live delay of 2 or 3 s | 11 | 8200084, 8200267 | `LiveDelayOfTwoSeconds`, `LiveDelayOfThreeSeconds` |
| An outage of the publisher or the pool ends under 0.5 s before the deadline | 13 | 8200210, 8200746 | `PublisherReturnsUnderASecondBeforeADeadline` |
| It ends earlier, with a narrow link, a policer or small caps | 6 | 8200478, 8200806 | The same, `NarrowLink` and `SmallCaps` |
| A link under twice the stream's rate | 7 | 8200419, 8200487 | `NarrowLink` |
| Caps under the stream's rate, or three seeders of 4.6 times that rate | 2 | 8200168, 8200777 | `SmallCaps` |
| Half of the pool is cut off from the publisher at 75% utilization, and most of it restarts | 1 | 8200083 | `RestartOfAHalfIsolatedPool` |

`replication` fails in four scenarios, of which two are proved impossible and 8200171 is in part. In 8200327 no publisher is reachable
(`RestorationWithoutAPublisher`). In 8200256, which failed before, a seeder with a collapsed uplink loses its heartbeats and leaves
the quorum (`QuorumWithACongestedSeeder`).

The first five classes have had attempts ([few rounds](bugs/recovery-with-few-rounds.md), [a late publisher](bugs/late-publisher.md)). Of the other three, two stay open:

| class | trace | attempt |
| --- | --- | --- |
| `RestartOfAHalfIsolatedPool` | Three seeders remain, so viewers are refused and wait as new ones. For 2 s after the restart, half of the Welcomes offer nothing because their seeders are not ready, and after that 95% because they are full. Without the isolation, the skips fall from 291 to 63. | Waiting viewers probed seven seeders at once instead of one: 1,691 skips in six seeds, against 1,686. Not kept. |
| `RestorationWithoutAPublisher` | The sole holder needs about 1.3 s of its link, after 0.34 s in which no other seeder runs. The last copy is 0.1 s late. | It is [tight restoration](bugs/tight-restoration-is-late.md), whose attempts failed. A pool of three is outside the specified ranges. |
| `QuorumWithACongestedSeeder` | The quorum falls from four to three. | [Fixed](bugs/congested-seeder-lowers-the-quorum.md). |

`RestartOfAHalfIsolatedPool` also breaks `replication` on three of seeds 1 to 4 (`RestorationInAHalfIsolatedPool`): a segment that is published while most seeders
drain has one or two live holders after 2 s. In seed 2, two of the three remaining seeders store it 2.4 s late, after two later segments,
although 15 draining seeders held it. A seeder leaves a draining peer at once. Keeping such peers and adding five others gave 3 violations in six seeds
against 4, and adding any number 2. Not kept.

## Seeds 9920001 to 9920400

With 86f5a186, 26 scenarios break a promise, against a target of about 10. These classes are model-labelled too, from each scenario's parameters and its first forbidden skip. Only the last two rows and 9920264 were traced further.

| class | scenarios | seeds, after 9920 |
| --- | --- | --- |
| An outage of the publisher or of the quorum ends 190 to 1,500 ms before the deadline | 8 | 002, 096, 157, 162, 236, 272, 368, 393 |
| A lossy link with 1.4 to 1.9 times the stream's rate | 6 | 016, 024, 089, 145, 309, 390 |
| Most seeders fail or corrupt packets, or the demand exceeds the caps at another moment of the run | 5 | 221, 247, 264, 297, 376 |
| Most seeders' caps are under 1.2 times the stream's rate | 4 | 040, 080, 306, 347 |
| Only a wrong sum of skips | 2 | 151, 354 |
| A join just after a takeover, at a live delay of 10 s | 1 | 207 |

**The largest class got no further attempt.** Five of its eight have at most 450 ms left. The bound of [a late publisher](bugs/late-publisher.md#a-last-round-with-too-few-copies) applies there: no repair round fits, and blind copies need ten times the pool's size.
The checker counts them because it assumes that publication takes no time. Fixing that class whole would still leave 18.

**In 9920264**, seven of ten seeders corrupt a sixth of their packets for 8.5 s. One viewer replaced a sender about twice a second, had one left at the end, and skipped six segments with the reason `congestion` on a link of 79 Mbit/s. Why its rate stayed low is not traced.

**The join is new.** A viewer starts at most as far back as the first segment of the newest epoch, because no record says where the previous epoch began. With a live delay of 10 s, one that joins 0.3 s after a takeover plays 9 s later.
The checker counts the segments from 5 s after the join on. At the default delay, the wait is under those 5 s. Starting at `previous_epoch_last_segment` and earlier would need that epoch's clock and start, and was not attempted.
`KnownIssueTest.JoinAfterATakeoverWaitsForMostOfALongLiveDelay` shows it.

## The skips of the search with changing links

10a39a90 skips 15 of 2,313,138 segments on the 600 seeds from 9910001, against a target of 2. Each of those ten scenarios has short queues at its seeders' uplinks:

| seeders' queue | scenarios | skipped |
| --- | --- | --- |
| 3 ms | 127 | 14 of 491,547 |
| 5 ms | 124 | 1 of 464,042 |
| 20 ms or more | 349 | 0 of 1,357,549 |

The first guess, a slow or lossy seeder, was wrong. In six of the ten, the first skip precedes every fault, and in five it is due within 8.2 s of the stream's start.
With those caps of 18 to 54 Mbit/s, such a queue holds 5 to 14 packets, so this fits `KnownIssueTest.NewViewersSkipBehindShortSeederQueues`: a seeder's bursts overflow its own queue until its viewers have measured that. No viewer was traced, and no fix was attempted.
