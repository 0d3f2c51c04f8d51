# Broken promises of time: what remains, and why

Version 0.3.0 had 24 recorded bugs that break a promise of time or stop a viewer or a stream. Each row that is not fixed has an expected failure, which
[known-issues.md](../docs/known-issues.md) describes. A **bound** is a calculation. "Not attempted" refers to the work on 0.4.0.

| bug | state | attempt or bound |
| --- | --- | --- |
| The publisher returns near a deadline | Open | The checker's bound assumes that publication takes no time. It takes about 100 ms, and a pool at utilization u needs u seconds to give all viewers one segment. [Six attempts](load-shedding.md#not-solved-the-backlog-of-a-publisher) and [waiting jobs](bugs/late-publisher.md). Bound: with 400 ms left, the checker itself proves all 11 violations unavoidable. With 700 ms and a round trip of 300 ms, the seeders can send for 400 ms, and learn of no loss in the first 300. Without repairs, 436 packets at 10% loss need four copies for a 96% chance: 340 Mbit for the test's 20 viewers, where its pool carries 112. |
| A live delay of 2 or 3 s, narrow links, and a slow stream on one | Open | [Too few repair rounds](bugs/recovery-with-few-rounds.md). |
| Small caps | Reduced | A site's loss with caps of 25 Mbit/s [is fixed](site-loss.md#small-caps). With caps of 1 Mbit/s, eight senders deliver about 6 Mbit/s, which successive large segments need too. Attempting segments without a reserve for repairs raised the skips of eight seeds from 109 to 237. |
| Most seeders' uplinks fall | Open | [Reduced earlier](bugs/recovery-with-few-rounds.md). Not attempted. |
| A half-isolated pool restarts | Open | Traced: the viewers take 73% of the caps, and each seeder that a peer feeds another 0.9%. The traced viewer's senders stayed at 92 to 98% with queues of up to 1.4 s. [Its `replication` violations are reduced](bugs/draining-seeders-formed-the-quorum.md). |
| A second failure in a split; late reports in splits | Open | Not attempted. |
| A busy pool stalls or restarts | Reduced | [Nine fixes and six failures](bugs/busy-pool-fault-before-a-segment.md), and [two more fixes](bugs/cpu-backlog-taken-for-a-slow-link.md). |
| The same with browsers | Reduced | Four handshakes cost 3.4 s of a viewer's traffic, so a pool at 80% does nothing else for 2.7 s. Simulated at 89%, the handshakes also delayed replication, and a segment was never published. Fewer spares change nothing there: 3,123 violations against 3,102. [Browsers now open no further sessions](site-loss.md#a-restart-of-a-pool-with-browsers), which saves a third of the skips. |
| A site's failure leaves a full pool | Reduced | [Fixed for a pool that the handshakes filled](site-loss.md). [Fixed for a large pool](site-loss.md#the-cause-of-those-skips). In a trace of nine small seeders, two senders took the shares of two dead ones, queued 475 ms, and then overflowed the 6 Mbit/s link. That remains. |
| Restoration needs most of a link; a long or slow restart | Open | [Seven attempts](replication.md). After a long restart, slow seeders spend most of the 2 s on the unpublished segments that viewers need. Fetching the old ones first lowered the violations of two seeds from 8 to 5, and from 5 to 4 after a short restart. It fixes no run, and is not kept. |
| Cut-off seeders lower the quorum | Open | Bound: the publisher observes the same silence from a failed seeder, and waiting for that one would stop the stream. |
| A stalled output delays reports | Open | [Written bytes cannot be recalled](bugs/stalled-output.md), so a begun segment's outcome waits for its reader. Bound: a player may start reading 1.5 s late and lose nothing, and 1 s after a deadline it looks like one that never will. Reporting a queued segment as played would be in time, but false if `watch` is then killed. |
| Late reports with one seeder left | Fixed | [0 of 1,200 viewers](bugs/late-report-with-one-seeder-left.md). |
| Viewers that lack CPU time | Open | [Traced](bugs/simultaneous-start-skips.md#short-pauses), with four more attempts. |
| An uplink queue of 5 s; an uplink for one copy | Open | Not attempted. |
| A publisher near its CPU limit never catches up | Fixed | [It needs 6.6 s](bugs/publisher-near-its-cpu-limit.md), which an expected failure still records. |
| A viewer waits beside free capacity | Fixed | [Each retry also probes a larger seeder](full-pool-admission.md). |
| Browsers after long outages, or with one live seeder of 60 | Open for WebTransport alone | Chromium permits about 12 failed handshakes in 30 s. |

## Searches

Fresh seeds from 7740001, simulated, before and after the changes of [site-loss.md](site-loss.md), the median rate and the publisher's feed limit. The second build also
has other work, such as short segments.

| `--ranges` | scenarios | break `recovery` | skipped |
| --- | --- | --- | --- |
| `hostile` | 40 | 3 and 2 | 11,134 of 73,194 and 11,206 of 73,208 |
| `sites` | 10 | 0 and 0 | 136 of about 17,750 in both |

These samples are too small to show a difference. Neither range draws browsers on seeders with a finite CPU, which is why neither had found the collapse after a site's loss.

## Two tests that passed by their seed

Both failed on their one seed after unrelated changes. Seeds 1 to 8, simulated, at 8e91b8e0 and at 15720f15:

| test | before | after |
| --- | --- | --- |
| `TwoStalls`: seeds that break `recovery`, each with 8 violations | 2 | 3 |
| The same: seeds on which one viewer never starts. The pool is at its admission limit, and the p99 of the startup reaches 8 s in both. | 0 | 1 |
| `KnownIssueCrowdThatIdleSeedersOfOneCoreAdmitIsShedAgain`: viewers that play afterwards | 844 to 865, mean 853 | 843 to 863, mean 852 |
| The same: seeds at or under its limit of 850 | 3 | 3 |

`TwoStalls` had [a cause that is fixed](bugs/cpu-backlog-taken-for-a-slow-link.md), and its strict test is back. Other seeds can still have up to four violations. The crowd is a bounded expected failure, with over 835 playing viewers.

## The last check for 0.4.1

All figures are simulated. "Reproduces" without figures means that the bug's expected failure still shows it at 37f15c85.

| bug | state | attempt or bound |
| --- | --- | --- |
| Late reports after restarts, backlogs and splits | 7 of 1,000 `continuity` seeds | [Four causes, and one attempt that was not kept](bugs/late-reports-after-several-faults.md). |
| A stall of the pool in a split | Reduced from 12 of 16 seeds to 1 | [A successor's copies counted as a backlog](bugs/backlog-cutoff-after-a-split.md). |
| A site restarts in a split | 2 of 30 seeds | Three epochs follow each other within 3 s, and the traced viewer changes sides three times. At its first move it leaves working senders for dead ones. Keeping a lagging sender until others have confirmed the stream's rate gave 128 skips of 9,000 for 127, and 4 failing seeds. It is not kept. |
| Deep fades | Reproduces | No new attempt. |
| The worst link at a delay of 2 or 3 s | Reproduces | No new attempt. [Its bound](bugs/late-publisher.md#a-last-round-with-too-few-copies) is that of any segment without a repair round. |
| Narrow links, small caps and falling uplinks | Reproduces | No new attempt. `BacklogOverflowsANarrowLink` and `AmpleRateFromSmallSeeders` passed on their own seeds, and each breaks `recovery` on 1 of 20 seeds from 5840001. |
| Shapers, short seeder queues, slow paths and slow uplinks | Reproduces | No new attempt. |
| A takeover in a pool at 75% | Reproduces | No new attempt. |
| A publisher near its CPU limit needs 7 s | Reproduces | No new attempt. [The heartbeats of the pause](bugs/publisher-near-its-cpu-limit.md) alone take 2.9 s to drain. |

The six without an attempt need a change of rate control, of segment selection or of the heartbeats. A comparison on enough seeds to exclude a regression of those did not fit the time.
