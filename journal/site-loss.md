# The loss of a site in a busy pool

All figures are simulated, with one seed unless they say otherwise.

## Problem

With idle seeders, 200 viewers on the worst links lost their site and skipped 0 of 2,495 segments. With browsers charged at their
measured cost, the same failure stopped every viewer of every site, although the remaining seeders needed only 58% of their CPUs. Traces of single viewers showed two causes.

- **Handshakes.** A session costs as much as 0.85 s of a viewer's traffic. The failed site's viewers swept their candidates, and all others
  opened further sessions because the takeover made a commit overdue. In one run that delayed the successor's first commit by 1.5 s.
- **The rules for a CPU backlog.** Four silent senders that had reported a busy CPU looked like a stall of the pool. The viewer delayed its
  polls, waited 400 ms longer for each, and took the first answer of its first replacement for the pool's return. It kept one working sender for 2.3 s.

## Changes

1,000 WebTransport viewers with up to 10% loss and 260 ms, 32 seeders of 0.062 cores in four sites at 43%, and a site that fails with the publisher. Each row adds to the last.

| change | skipped, of about 14,000 | `recovery` violations | reassignment beyond the round trip, p99 |
| --- | --- | --- | --- |
| none | 4,382 | 967 | 1,213 ms |
| [`SessionLimit`](join-sessions.md), with no new spare during a takeover or a failover | 2,125 | 160 | 1,014 ms |
| `SiteMonitor` | 0 | 0 | 714 ms |

`SiteMonitor` adds no exception to the rules for a backlog. It asks one question that they cannot: whether another site answered a message
that left together with the polls. A later answer does not count, because the home link may have returned in between.

Its first version measured the timeout from the latest unanswered sender. A viewer that had meanwhile taken a dead spare of the same site then never reached it.

## Small caps

`site_loss` at a scale of 0.25 and 24 s, seeds 1 to 4. The traces showed every seeder at 96% within a second, because of its peers' reservations.

| build | skips | seeds that break `recovery` |
| --- | --- | --- |
| before | 13, 9, 4, 9 | 4 |
| with the two changes above | 4, 6, 1, 3 | 4 |
| and [one reserved copy among a seeder's peers](stream-catalog.md) | 1, 0, 0, 0 | 0 |

## Serving by play time failed

In `site_loss_in_large_pool`, whose seeders have no `--site`, 3 or 4 of 1,660 viewers skip the segment that was open at the failure. They have 190 ms or more,
and their oldest segment waits 1.3 s at a sender that serves other viewers' newer ones. I expected that serving by play time, as in a CPU backlog, would end that.
It gave 2 skips instead of 3 there, and 2 instead of 1 with the small caps, so it is not kept. The pool is at 75%, so the 1.2 s until the takeover's segment has spread take 3.6 s to drain.

## The cause of those skips

Serving order was the wrong guess. A trace of one viewer showed that it had asked a single sender for 390 of the segment's 436 packets, while its three others idled. That sender
was the first to announce the successor's epoch, so the others counted as lagging for a moment, and its share rose to the whole demand. A seeder is first because it is near the
source, and it then copies the segment to its peers ahead of all viewers. While any sender lags, a range is now at most one second of its sender's grant.

| longest range while a sender lags | skips of about 28,000, seeds 1 to 4 |
| --- | --- |
| unlimited | 4, 15, 13, 3 |
| 0.5 s of the grant | 0, 0, 0, 0 |
| 1 s, which is the usual range (kept) | 0 and 0 on seeds 2 and 3 |

## A restart of a pool with browsers

Eight seeders at 70% restart after 0.2 s. Four handshakes with each browser take 3.2 s, and the timeline showed a second wave as long: the silence had made every browser probe
all other seeders. `SessionRetention` now limits it to its senders and one spare, until a known process answers.

| 1,400 browsers, seeders of 0.12 cores | segments that a browser skips after the restart |
| --- | --- |
| before | 7.1 |
| Suspected senders count as sessions, and starvation lifts no limit | 6.7. The restarted seeders offer nothing at first, so their browsers replaced them. |
| Only former senders are probed, with no spare and no timeout | 3.5. A browser whose senders had died would never return. |
| `SessionRetention`, measured together with the session cost below | 4.9, against 7.3 |

With 560 browsers on seeders of 0.05 cores it gains less, 6.9 against 8.0: the simulator reads up to 1,024 datagrams before it sends, which takes such a seeder seconds. Dropping
the backlog of loss-free browsers gained nothing, and neither did a timeout of 8.5 s. When four near seeders of 16 without `--site` died at once, 460 browsers skipped 0 and 2 segments with it, and 1 and 2 without.

None of this was measured on real processes: two runs on a busy machine gave no result.

`recovery` stays broken. Five handshakes take 4 s, the restarted seeders need about 1 s for the newest segments, and the first required segment is due 5 s after the failure.

## Handshakes in the CPU estimate, and a site of 60 seeders

The CPU estimate took a browser's handshake for the cost of media, so a seeder shed browsers that it had just admitted. Counting each opening as 450 kB more
of setup work lowered the skips of a join surge from 666 to 27, on two seeds of the smaller pool. It was not kept, because a Hello
does not say that its session is new: a mass switch of streams would inflate the estimate. The transports now measure the processor time of their handshakes, and the estimate omits it.

A [match day](match-day.md) with 240 seeders showed two faults that pools of 24 and 32 had not. A few browsers in a thousand have no live spare in another site when their own fails.

- They probed the candidates of their own site first, four at a time, and each dead one held a session for 1 s. One found a sender after 3 s. A playing viewer without a live local sender now probes remote ones first.
- `SessionRetention` took the silence for a restart, and held one to its dead senders for 4.5 s. It now also permits one remote candidate.

The match day with 20,000 viewers, 160 seeders and six streams, all joins within 8 s, seeds 7103 and 7104. The skips include those on traced links.

| build | skips of the joins | skips after the site's loss | `recovery` violations |
| --- | --- | --- | --- |
| before | 68 | 33 | 6 |
| only without handshakes in the estimate | 5 | 40 | 12 |
| only with remote probes first | 68, 174 | 20, 18 | 4, 4 |
| both | 5, 29 | 19, 43 | 4, 7 |
| and the remote candidate of `SessionRetention` (kept) | 5 | 18 | 0 |

The estimate's change ends most skips of a join surge, and may cost some after a failure: two seeds cannot tell. No test checks the measurement on real processes;
in one run, a new seeder counted 8.0 ms for its first seven WebTransport sessions.

## A switch of streams during the loss

`bench/large_pool_86_percent.toml` skipped 63 to 1,812 segments on a seed, most of them before a switching viewer's first one. The takeover's pause forces 0.6 s of backlog, which takes 4.3 s to drain and fits the live delay. No handshake is forced.

### Preroll and sessions

These four changes were developed on 3,200 viewers, seeds 2 and 3. The handshakes are those of the 3 s after the failure, when the joins' sessions have expired.

| change alone | skips after recent joins | skips with expired sessions | handshakes |
| --- | --- | --- | --- |
| none | 25, 29 | 20, 44 | 3,536, 3,449 |
| No preroll from senders that are short of CPU time | 2, 3 | 17, **119** | 3,811, 5,077 |
| A suspended connection is no sign of a restart, so a switch hides no failure | 12, 19 | 9, 24 | 3,748, 3,753 |
| No new session in a failover, unless the viewer lacks rate | 7, 27 | 7, 41 | 1,205, 1,061 |
| Three spares in other sites | 10, 38 | 11, 40 | 1,940, 1,797 |
| all four | 0, 0 | 0, 0 | 489, 407 |

With sites, a browser now keeps eight sessions instead of six, and the handshakes without a failure rose by 18%. A spare has no connection, so it takes nothing of its token's share, and a full seeder evicts it.
The large pool still skipped 0 and 3 segments on seeds 1 and 2, and a switch took 3.6 s at the 99th percentile.

### The remaining skips

They were too rare to compare builds by: about one in 100,000 segments. I traced the senders, downloads and jobs of each viewer that skipped, in that pool and in one of 1,800 viewers and 24 seeders. I had expected plain bad luck in the last repair round.
Each trace showed a fault instead. The evidence for each fix is its trace and its test, and not a count.

| trace | cause | fix |
| --- | --- | --- |
| One sender for 0.9 s after the site was removed | The takeover had made all spares' offers void, and probes pause while an epoch spreads. | In a shortage, an offer from before the takeover counts. |
| Three dead senders for 2.6 s | With a fourth sender elsewhere, `SiteMonitor` sent no probe, set no timer and had one attempt. | It always probes, and repeats the comparison after a late answer. |
| Dead senders were replaced by dead spares | The failure's time left with the senders. The first fix made this more frequent. | Earlier offers of a silent site rank last. |
| 116 packets waited 1.6 s at such a spare | The timeout presumed a backlog. | A new connection without any Status gets 250 ms once another sender is heard. |
| A lost repair of one packet waited 1 s | On a narrow link it did not count as a repair, although its deadline put it first in the queue. | A small job's timeout follows its predicted wait. |
| 124 packets waited behind a grant of 50 kbit/s | The viewer had judged that sender lossy, and left its jobs there. | Jobs beyond the desired rate move. |
| Two live senders were removed as a lost site | Their polls were lost or queued. | The timeout is 250 ms longer with two senders, or beside a saturated one. |
| A switch 0.5 s before the failure | It began to play with 1 s left for the next segment. | It first completes all but the newest published segment. |

More copies in the last round of a long backlog are **not kept**. With 8 packets in all, instead of three copies, two tests of stalled pools broke `recovery` more often.
Their load exposed [a fault of the backlog's cutoff](bugs/dropped-backlog-taken-for-a-fault.md).

### The time of a switch

Above 60% CPU load, a switching viewer was treated as a member of a joining crowd: it wanted 1.6 s of reserve, and so usually waited for the next keyframe. But it has its grants, and seeders in a backlog serve the oldest media first.
It now starts at the published keyframe, at the rate of a playing viewer. These are the median and the 99th percentile in ms.

| build | 1,800 viewers, seed 1 | large pool, seed 3 |
| --- | --- | --- |
| The four changes above | 1,517, 3,236 | |
| and no download of a segment whose keyframe is omitted | 1,514, 3,161 | |
| That, and only repairs without a wait | 1,164, 3,070 | |
| That, and only the start at the published keyframe | 925, 2,466 | 1,087, 2,783, with 3 skips |
| and the wait for all but the newest segment | | 1,119, 3,043 |
| and repairs without a wait (kept) | | 896, 2,399 |

With a reserve below 800 ms, a switching viewer skipped on one of five seeds. These builds also had the further copies. No preroll during a takeover gained nothing that I could measure, and is not kept.

The start on a backlog needs spare capacity. In these runs 80% of 1,800 viewers switch within 1 s, shortly after their joins have saturated the pool. The skips include those of the joins.

| steady CPU load | 0.4.0's rules | the four changes | start on a backlog at any load | only below 85% (kept) |
| --- | --- | --- | --- | --- |
| 72% | 870 | 149 | | 18 |
| 87% | 4,538 | 2,639 | 5,234 | 2,436 |

Such a crowd in a nearly full pool still skips, and 271 of its viewers had not started at the end. That was not traced.

### Results

`bench/large_pool_86_percent.toml` on fresh seeds. No run had a violation or a viewer that never started. Good links have up to 115 ms and 2% loss.

| build | seeds | skipped, of about 398,000 each | switch p99 on all links, ms | switches over 2 s on good links |
| --- | --- | --- | --- | --- |
| With the further copies | 7311 to 7313 | 0, 0, 0 | 2,278, 2,305, 2,463 | 1 of 205, 0 of 183, 0 of 229 |
| **Without them (kept)** | 7321 to 7323 | **1, 4, 0** | 2,182, 2,381, 2,309 | not recorded |

**The target of no skip is missed**, at 5 of 1.19 million. They are of three viewers of the lost site, with 206 to 255 ms and 6 to 8% loss, and were not traced. Three seeds cannot show that the copies explain the difference.
The next attempt should permit those copies only in a backlog that the viewer need not drop.

Other pools, with up to 1,800 viewers on seed 1, on a build with the copies and without the immediate repairs:

| case | skips before, after | switch p99 before, after, in ms |
| --- | --- | --- |
| Two sites | 7, 0 | 5,132, 3,118 |
| No sites, and a quarter of the seeders fail | 8, 0 | 3,527, 2,028 |
| A site without publishers | 3, 0 | 4,473, 2,049 |
| Expired sessions | not run, 0 | not run, 2,980 |

None of these changes was measured on real processes.
