# Pools of small seeders

All figures are simulated. `recovery` broke in pools whose caps are 0.3 to 2.5 times the stream's rate, at utilizations
as low as 60%. I generated such pools: 4 to 20 viewers, 55 to 89% utilization after the fault, size variations up to
0.5, and one to a quarter of the seeders failing every few seconds. Of the first 200, 38 broke `recovery`.

## Causes

1. **Viewers filled the seeders that they found first.** At a mean of 60%, a viewer's senders were 93 to 96% committed
   while others were idle. Its grants were whole, so it had no reason to move.
2. **A plan for a whole segment does not fit a sender with two viewers.** Backlogs ranged from 50 to 1,400 ms among one
   viewer's senders, and the segment waited for the longest. Moving jobs made 3 to 4% of the packets duplicates. The
   fetch also began 1.4 s after the ingest, which wasted the time that large segments need.
3. **Bursts at a small cap cannot measure the home link,** so a backlog overflowed narrow links, with up to 50% loss.
4. **Inventories took up to 7% of a tiny cap.** Below about 2 Mbit/s a witness reports less than once a second, so the
   newest segments always looked scarce. The fix lowered them from 31 to 2.5 kbit/s on seeders of 0.8 Mbit/s.

## Options

On 130 pools above 74% utilization, with streams of at least 2 Mbit/s:

| change | failing runs | violations | skips of 48,700 |
| --- | --- | --- | --- |
| none | 24 | 197 | 937 |
| add or replace senders until they could commit twice the demand | 12 | 107 | 498 |
| that, and shares that follow the square root of the inverse utilization | 19 | 138 | 949 |
| that, and an early fetch below twice the stream's rate | 18 | 168 | 988 |
| the sender changes, and a window for each sender | 3 | 7 | 114 |
| that, with queued jobs still moving to other senders | 4 | 16 | 147 |

**Rebalancing the shares was my wrong guess.** Shares in proportion to the free capacity oscillated, because all viewers
of a seeder react to the same figure, and the damped form was worse than equal shares. Windows balance the traffic
without changing any grant. Sizing them by the desired rate instead of the grant did not help either: 8 failing runs
against 6, of 44 hard ones.

With windows, on 240 other pools:

| what the senders must be able to commit | failing runs | violations | sender changes per viewer-second |
| --- | --- | --- | --- |
| no rule | 14 | 60 | 0.11 |
| **1.2 times the demand (kept)** | 4 | 35 | 0.16 |
| 1.5 times | 6 | 51 | 0.19 |

An even load has a cost: no eight seeders may have room for a new viewer. Of the 44 hard pools, a viewer took over 8 s
to start in 11 without the rule, and in 22 at 1.5 times. Letting new viewers replace senders too lowered that to 18.

## Narrow links

On 80 such pools with home links of 1.27 to 3 times the demand:

| change | failing runs | violations | skips |
| --- | --- | --- | --- |
| no windows | 17 | 86 | 999 |
| windows, at up to twice the stream's rate | 9 | 45 | 788 |
| a total that starts at 1.22 times the demand, repairs included | 7 | 26 | 523 |
| that, and jobs timed 300 ms behind the ingest instead of 100 ms | 6 | 21 | 488 |

Viewers then alternated between the link pacer and the windows, and each change left most of a segment to the slow path
for repairs. On 120 pools, resuming at the last requested packet and pacing only shallow queues lowered the failing runs
from 17 to 9. Discarding the rate samples of small senders changed nothing.

On 33 seeds of one pool with links of 1.27 to 1.35 times the demand, 12 still failed. A viewer that joined sent its
backlog at up to four times the stream's rate, and then judged segments by the senders' rate instead of its own limit, so
it stayed late. Holding the first 800 packets to the limit left 9 failing runs, judging by the limit 6, and both 3.

## Which segments to give up

- A viewer whose circuit breaker had tripped began every segment, failed it, and so kept the breaker low for over 10 s.
  It now judges a segment of unknown size by the mean.
- Reserving two repair rounds lost segments that an ample rate would have fetched, and at a live delay of 2 s it delayed
  all of them. Above 1.3 times the stream's rate none is reserved. At 1.05 times, violations on 69 hard runs rose from
  143 to 195.
- Revising the verdict on every pass raised them from 146 to 169, and the range allocator's rule to 185. Both were worse
  after the pool's return.

## Result on fresh seeds

On 200 new pools, failing runs fell from 29 to 2, violations from 154 to 6, and skips from 1,465 to 379 of 72,800. Other
changes of the same day, to the checker too, are included. Both remaining pools have caps under 1.5 Mbit/s and streams
under 1 Mbit/s. `small_caps` skipped 0 of 174,421 segments over 250 seeds. On its own seed, a viewer sends 55 requests a
second instead of 12, and the longest reassignment took 1,117 ms beyond the round trip instead of 360, which I did not
explain.

## Not solved

- **Caps under about 1 Mbit/s above 80% utilization.** The pacer's margin for the cap takes 31 kbit/s, and heartbeats,
  requests and Statuses about 30 more. At 0.3 Mbit/s that is a fifth of the cap.
- **Several of a viewer's senders failing at once** at 85% utilization with a size variation of 0.5: 3 of 40 seeds of the
  scenario in `LargeSegmentsSurviveFailuresOfAQuarterOfThePool`.
- **The first segments after a publisher's outage,** which the pool must send to everyone in under a second.
- **Streams under 1 Mbit/s on narrow links.**
