# One request scheduler

All figures are simulated, unless stated. The baseline is f2dcd1d, on the same seeds.

## Problem

The viewer had five fetch modes and 386 constants. It fetched late, so a home link's outage of 2.5 s cost it 2.8
segments. It took 2.3 s to start, and four senders each sent it a small burst every 250 ms.

## Design

Senders take turns with contiguous ranges that trail the ingest closely, in bursts of up to 52 packets, and repairs join
the next range (c66bad7). A new viewer starts with the oldest segment that can still arrive (1a72713).
[architecture.md](../docs/architecture.md) has the invariants.

## Each step

c66bad7 and 1a72713 were measured only together. Each later row includes the other changes of its time. Seeds start at 701.

| commit | outages of 2.5 s: skips of 2,640 | clean startup: median, p99 | `match` links: startup p99 | bursts and requests per segment | small senders, narrow link: skips of 3,070 | the same, 6 ms queue: of 3,100 |
| --- | --- | --- | --- | --- | --- | --- |
| f2dcd1d | 1,110 | 2,342, 2,817 ms | 3,182 ms | 40.2 | 56 | 0 |
| 1a72713 | 0 | 789, 1,353 | 3,190 | 19.3 | 18 | 33 |
| bc15827 | 0 | 789, 1,353 | 3,184 | 20.3 | 16 | 3 |
| 2586f55 | 0 | 690, 1,332 | 2,450 | 20.4 | 40 | 3 |
| dc03287 | 0 | 690, 1,332 | 2,506 | 20.3 | 12 | 0 |
| 3b96587 | 0 | 680, 1,332 | 2,482 | 21.4 | 6 | 1 |

The messages are those of 300 viewers of `match` in 40 s, joins included, on seeders of 20 Gbit/s. Over 120 s they fall
from 35.2 to 18.4, and in `clean_link` from 20.4 to 12.3. A segment needs at least 8.2 bursts.

| scenario | f2dcd1d | 3b96587 | real processes, 3b96587 |
| --- | --- | --- | --- |
| `wifi_outages`, 2.5 s | 5,546 of 13,200 skipped | 0 | 0 of 240 |
| `wifi_outages`, 1.5 s on the slow link | 2,911 of 13,200 | 0 | 0 of 240 |
| `startup`, clean: median, p99 | 2,336, 2,816 ms | 697, 1,297 | 757, 1,295 (60 joins) |
| `startup`, links of `match` | 2,484, 3,134 ms | 1,497, 2,469 | 1,552, 2,278 (100 joins) |

The p99 of `match` itself stays at 2.75 s: 5% of its viewers join before the first segment exists, and wait for its
deadline. A first real run of the two startup cases, at a load average of 400 on 32 cores, skipped 13 of 913 and 1,014 of
1,233 segments; f2dcd1d then skipped 0 of 841 and 1,046 of 1,135.

## Defects that the new design had

| symptom | cause | remedy and gain |
| --- | --- | --- |
| A viewer skips its second or third segment. | It played the first while far behind with the others. | It omits a first segment unless the next ones keep their rounds. With the next row, `repair_storm` goes from 10 skips of 7,748 to 1 (bc15827). |
| A backlog is paced at 28 Mbit/s on a link of 11. | Bursts at a small sender's cap counted as an unlimited link. | A burst proves no more than its sender's rate. |
| No request leaves for 17 s. | A sender's pacing debt was a time, charged at a rate near zero. | It is a size (48f7033). |
| All four senders lose 25%. | Load balancing moved viewers to idle seeders faster than their loss showed. | It waits until all senders are measured: 12 skips of 36,548 to 0. |
| After a restart of the pool, viewers return their grants. | A first Status without a grant looked like shedding. | Late skips 369 to 276 in four runs. |
| Viewers never start in a pool at 91%. | Earlier ones reserved for loss that they had just measured. | At most 5% until they play: 6 of 12 runs to 0 (a388332). |
| Viewers of small senders never catch up. | They started with a backlog and no surplus. | They start at the live edge: 109 skips of 4,561 to 9 (a388332). |
| 2.4% duplicates in `worst_link`. | A later request repeated a lost job just before its timeout moved it. | The timeout follows the repetition: overhead 20.6% to 18.5% (d90926c). |
| One missing packet meets an outage. | It had failed in several rounds of one copy. | Copies in the last 2.1 s: 3 of 26,400 to 0 of 31,680, for 0.8 messages per segment in `match` (d90926c). |
| A complete segment is `late` after a stall. | Hellos that had waited moved the clock's median by 290 ms. | Such first readings do not vote (053c29d). |
| Skips in a stall just after a join. | The viewer canceled repairs that waited in the seeders' sockets. | Small repairs stay: 15 skips to 1 in the four scenarios that showed it (3b96587). |
| `recovery` fails after a takeover (seeds 8100139 and 8100211 of `--ranges brief`). | A job at a sender with a growing backlog always seemed about to be sent. | It moves with three rounds left; both pass (5b8e8f3). |

## The 2 s delay

With one sender per part, a seeder's queue delayed the last parts. Now all senders share each part once three rounds are
left. On a harsher link (13% loss, 1.86 s), that skips 0 of 36,540, against 13 if it begins at two rounds. It raises the
requests of `low_delay_worst_link` from 56 to 95 a second. At 472d100 that scenario skipped 10 of 3,056,853, against 24.
Of three traced skips, two were a request that was lost three times, and one a packet that was lost seven times.
3b96587 sends five and eight copies, at an overhead of 34.0% against 34.2% in a 40 s run.

## Policers

TCP shares per sender in `shared_policer`, and the segments that yielding costs, of 1,920. f2dcd1d skipped none.

| group | f2dcd1d | 3b96587 | skipped |
| --- | --- | --- | --- |
| `four_flows` | 1.9 | 1.1 | 55 |
| `eight_flows` | 2.1 | 0.8 | 476 |
| `crowded_deep` | 7.0 | 1.5 | 1,063 |
| `crowded_shallow` | 7.9 | 1.6 | 1,103 |
| `small_bucket` | 9.9 | 3.1 | 293 |

In runs of 60 s, `small_bucket` takes 3.9. The first two groups yield more than they must. With 0.7 times the equation's
rate and a verdict after 4 s (1a72713), they skip nothing, but the crowded ones take 2.7 and 3.0 shares.

## What lost

The five modes are in f2dcd1d, and the start without a check of the next segments in 1a72713. These were not committed:

| option | result |
| --- | --- |
| Hysteresis in the selection of segments, 10% against resuming and 25% for continuing | 41 skips against 3 with tiny seeders, and 10 against 3 on a narrow link |
| Repairs of their own at senders with a backlog | 47 skips against 35; duplicates harm a full pool more than the wait |
| An earlier last round on every narrow link | 32 skips against 10. Only shallow queues keep it. |
| No request for a packet that would arrive late | 23 skips against 10 |
| Last repairs that ignore their period in a shallow queue | 32 skips against 18 |
| Fewer last-round copies on a narrow link | 7 of 12 runs break `recovery`, against 1 |
| Other pacing margins and drain times under jitter | No difference beyond noise in 20 seeds |

## Senders that fail together

Seed 8300909 of `--ranges brief` cut all four senders of a viewer off from the publisher. They still answered, so the viewer
probed 1.5 s after its last commit, one seeder at a time, and then replaced them with seeders of the same site. The case was
enriched: 18 of 30 seeders are cut off, with 60 viewers at 6 to 10% and 220 to 300 ms, on 60 seeds.

| step (7c15069) | skips |
| --- | --- |
| Before | 227 |
| A sender lags once it lacks a part for 400 ms, instead of a commit for that and a round trip. | 178 |
| Candidates whose Welcome proves the lacking segment come first. | 125 |
| The commit is overdue sooner if parts have stopped too, a timer runs at that moment, and three probes leave at once. | 6 |
| The same without the first, the second or the third of these | 32, 14, 28 |
| Fresh seeds, before and after | 229, 5 |

A shorter lag time, a timer for it, and a delay before the replacement gained nothing or lost. The earlier probes turned a 1 s
stall at 80% CPU from under 20 skips into 1,977, so they wait while seeders lack CPU time.

At a 2 s delay, with 4 of 12 seeders killed at once on 40 seeds:

| option | skips |
| --- | --- |
| Before | 159 |
| A sender's edge proves a part near the deadline, so that the dead senders' jobs for it time out (9015ed1). | 81 |
| Instead, those jobs time out by the predicted time of the part, with the next option. | 88, and 1% more packets |
| Repairs prefer senders that were heard after a suspected one (0f59096). | 144 alone, 76 with 9015ed1 |
| Copies avoid a sender that has one, because it merges them (0f59096). | 85, within the noise; it fixed one traced skip |

With a live delay of 10 s and small senders, a viewer started with the newest segment and played after 8 s. It now takes the
oldest that has 3 s left (7c15069).

These showed no gain on the 123 hostile scenarios that either version had failed, where 72 to 75 fail with another seed:

| option | failing scenarios |
| --- | --- |
| Six other reserves and tolerances in `select_segments` | 69 to 77 |
| Smaller batches of copies | 72, 76 |
| Other range sizes near the deadline | 72, 73 |
| Of two feasible selections of one size, the later one | 76, 78 |

## What limits the messages

In `clean_link` with seeders of full size, 8.9 bursts and 3.5 requests remain of 20.5 messages. A segment needs 8.2 bursts,
and four connections need 1.8 keep-alives a second, so only jobs that stand for several seconds could reach half. In `match`,
18.2 remain of 34.9. Without the early repairs that keep the reserve for an outage it would be 16.7, and without the copies
against a stall 17.7. Skips outrank messages, so both stay.

## What is still worse than f2dcd1d

- The hostile search at 1ff647b: 101 `recovery` failures of 2,000, against 82. Each version ran with its own checker, and the
  newer one also counts the segments of a viewer that starts late, so the two counts are not strictly comparable. Most of the
  traced cases are at the limit of a link or of the pool.
- Overhead in six groups of viewers, which [link-model.md](link-model.md) lists.

## Under a CPU backlog

Eight seeders, viewers on the links of `match`, and a 1 s stall of the pool.

| option | skips |
| --- | --- |
| Copies against a stall also while seeders report a shortage of CPU time (68bbdc4), at 65% CPU in 10 runs | 42 to 6, for 3% more messages |
| A repetition of unacknowledged jobs in their last six rounds, at 82% in 18 runs | 156 to 110 |
| That, and a 1.6 times higher rate in `select_segments` | 84 |
| Copies of requests in the last two rounds, in 8 runs | 73 to 2,605 |

The last three were not kept: `recovery` still broke in most runs.

## Code

`src/fetch` has 6,618 lines, from 6,741, and with `src/viewer` 367 constants, from 386. The aims were 4,500 and 193. The modes'
lines went into the link model, most of whose cases showed a gain when each was removed, and into the response to overload.
Since ec94e8b, a const `FetchState` gives only const paths, each role has its own fetcher and job monitor instead of a flag, and
`Path` leaves liveness and jobs to classes of their own.
