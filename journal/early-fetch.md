# Early fetch

## Problem

A whole-segment fetch starts 1 s and a round trip after a segment's first byte, and takes another second. At a 2 s live
delay and 300 ms nothing is left.

## Comparison

Simulated, seed 101, scaled to 120 to 400 viewers. Seeder CPU follows the messages that it sends and receives, so the
table gives packets per message and requests per viewer-second.

| scenario | fetch | skipped | overhead | startup p99 | packets per message | requests |
| --- | --- | --- | --- | --- | --- | --- |
| `clean_link` | whole (`auto`) | 0 of 20,886 | 5.7% | 3,093 ms | 9.4 | 4.3 |
| | early | 0 of 20,886 | 5.7% | 3,093 ms | 9.3 | 4.3 |
| `match` | whole | 0 of 28,476 | 11.9% | 3,073 ms | 13.3 | 18.7 |
| | early | 0 of 28,477 | 11.7% | 3,064 ms | 14.5 | 13.5 |
| | `auto` | 0 of 28,478 | 11.8% | 3,063 ms | 14.1 | 14.4 |
| `worst_link`, independent loss | whole | 0 of 18,525 | 18.6% | 3,271 ms | 9.6 | 35.5 |
| | early (`auto`) | 0 of 18,524 | 18.0% | 3,279 ms | 10.5 | 25.2 |
| 2 s, 5%, 100 ms, kills | whole | 9,274 of 13,485 | 254% | 5,632 ms | 22.4 | 49.5 |
| | early (`auto`) | 0 of 13,491 | 11.8% | 2,197 ms | 14.5 | 30.2 |
| 2 s, 10%, 300 ms | whole | 8,573 of 8,573 | | | 9.2 | 16.4 |
| | early (`auto`) | 0 of 8,859 | 33.0% | 3,293 ms | 7.6 | 53.6 |

Scaled seeders have small caps and split their bursts, so compare packets per message within a scenario only.

Early fetch was expected to cost the seeder more. It costs less on lossy links, because the extra second lets repairs
wait and share requests. Startup does not change, since a segment is played at its deadline either way.

## Choice

The default, `auto`, fetches early wherever a whole-segment fetch leaves fewer than six repair rounds, and has early
fetch's results there. With more slack it waits for the size, for two reasons: a dead sender is noticed sooner (99th
percentile 318 ms against 484 ms beyond the round trip in `match`), and a stream that alternates between 20 kB and 1 MB
is paced for what it is, where a prediction must assume the largest.

## A commit that is overdue

While a pool has two seeders they still receive every segment, and the commits follow when a third returns. A viewer
that waited for the commit then skipped what an early fetch played. It now also fetches early once a sender announces a
later segment, and an announced segment's predicted deadline no longer moves with the present.

Simulated, three seeders at 55% utilization, 21 outages of 1 to 4.4 s, clean links of 20 and 150 ms: segments published
0.3 to 0.9 s before their deadline were skipped by 67 to 100% of the viewers, and now by none.

After a partition of the publisher nobody has the data, and such segments are still skipped. At 55% utilization, so are
half of those with 1.8 s left at 10% loss and 300 ms. Neither giving up a doubtful segment sooner nor replanning when
the signed deadline arrives changed that.

## The cost of a safe clock

The viewer's clock is early by the uplink's delay, 150 ms on the worst link. Halving the round trip would give that back,
which is half a repair round, but with a standing queue on the downlink the estimate would be late by half of that queue
and break the `live_edge` promise. So the last part of a segment gets one repair round at 2 s, with six copies in the runs above and seven since, and that
is most of the difference between 33% overhead and 18%.

## What failed

- The first runs at 2 s skipped 6e-3, nearly all in a viewer's first seconds. It began with a segment that was too old,
  played it by luck, and lost the next behind it. It now waits for a commit and starts with the following segment.
- A repair batch above the burst limit was treated as the aftermath of an outage, and got no copies. The limit starts at
  10 packets.
- With the mean of the senders' timeout margins, one late seeder took a round from all of them. The median does not.
