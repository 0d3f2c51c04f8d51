# Releasing segments on a machine that runs late

## Problem

On 1,000 machines, 226 of the 238 skips of playing viewers were `late`: the segment was complete, and the process woke up
more than 185 ms after its release time. Browsers on a loaded machine showed the same. The fixed guard had already been
raised once, to 200 ms. Raising it for everybody would be wrong: a player that gets its segments early starts early, and
then stalls on a segment that needs its whole deadline.

## Decision

The playout measures how late its own timeouts run. The guard is 200 ms plus three times the worst recent delay, up to a
quarter of the live delay, and shrinks by 2 ms a second. A punctual process keeps 200 ms. The factor is three because
timeouts are up to 300 ms apart and see only the rest of a stall. No other factor was tried.

Simulated: 100 viewers on `match` links for 150 s, seeds 8101 to 8103. Every 0.73 s, 30 of them pause for 100 ms; every
0.91 s, 10 for 200 ms; every 1.38 s, 5 for 400 ms.

| guard | skipped, of 45,000 | stall |
| --- | --- | --- |
| 200 ms | 451, all `late` | 0 |
| adaptive | 18, all `late` | 0 |

A long stall that no shorter one announces still costs a segment.

## The stalls that it caused

In 2,000 hostile scenarios from seed 8200001, stalls without a skip rose from 124 to 4,824 ms. Those viewers had been paused
before their first segment, so the guard started their players up to 0.8 s early: the mistake named at the top. The first
segment of a viewer that joins within the stream now has the 200 ms guard. A viewer that can still play the stream's first
segment keeps the adaptive one, because a miss there is a skip.

The 23 scenarios with stalls then had 227 ms, and the whole search at cd8dd4e had 305 ms, in 8 scenarios. In the three that
were traced, the clock estimate tightens by 80 to 130 ms after the start,
when a link's round trip falls, and a later segment needs its whole deadline.
