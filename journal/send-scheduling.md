# How a server orders and paces its bursts

## One token bucket keeps the cap

A bucket of depth b and rate r passes at most r + b in a second. A process that is paused between its clock reading and
its system call moves one more batch of b into a later second. So r is the cap minus 2b, and no sliding window over all
traffic is needed. The depth is 8 ms of the cap: below a 20 ms uplink queue, and above a 1 ms timer. The pacer then passes
98% of a large cap and 96% of 1 Mbit/s. The price is that a burst of 26 packets is split below a cap of 45 Mbit/s.

Threads each have a bucket, and budgets that never sum to more than the cap. The audit's packet-level check found no
violation with eight threads at 20 Mbit/s under overload.

## Strict deadline order was wrong

With real processes at 90% of the cap, the 99.9th percentile of lateness was 157 ms. I guessed that the cause was the
catching up after the neighbor's failure. The simulator showed late packets at 75%, before any failure, for two reasons.

1. All viewers learn of a commit within 60 ms, so their bursts had nearly the same phase. The load offered in 10 ms
   ranged from 0.6 to 1.8 times its mean.
2. Under deadline order, the job with the latest deadline waits for the whole busy period. Those jobs belong to the
   viewers that fetch early, who have the worst links.

Simulated, one seed each. "Failure" has 600 clean viewers on six seeders, one of which is killed. "Full" has eight seeders
of 20 Mbit/s with twice the viewers that they can carry.

| change | failure: packets over 20 ms late | full: over 20 ms | full: over 100 ms | full: overhead at 10% and 300 ms |
| --- | --- | --- | --- | --- |
| earliest deadline | 0.67% | 36% | 8.4% | 23.5% |
| order by min(deadline, due time + 1 s) | 0.007% | 65% | 6.7% | 18.3% |
| and a stable random lag in each viewer | under 0.001% | 55% | 3.0% | 18.3% |

The new order shortens the tail and lengthens the typical wait of a full seeder. A repair with under 1 s left still
passes fresh data. With both changes, the real-process percentile is 11 to 18 ms.

The horizon is now 2 s, which ended the skips [after a takeover](takeover.md#catching-up).

## Heaps, not a timer wheel

Connections are in indexed 4-ary heaps, so a burst costs O(log n). They take 1.4% of a busy seeder's core, and an idle
server allocates nothing for them, which matters with 3,000 servers in one simulation.
