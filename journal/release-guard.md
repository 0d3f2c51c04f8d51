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

## A delay that nothing announces

With 200 viewers on 2 cores, 189 of 219 skips were `late`, in processes that were delayed by 180 to 370 ms, mostly at a takeover.
The adaptive guard cannot help there: the first long delay is the one that costs the segment.

The reason against a long guard, at the top, holds only for a segment that starts a player's clock. A later one only waits in the
player's buffer. So a **settled** segment is now released a fifth of the live delay before its deadline, and at most 800 ms. It is settled if
it continues the played bytes, and the next segment of its epoch begins at its end, which is the condition under which a browser gets it at once.
All others keep the adaptive guard. The checker and the player model are unchanged.

| option | result |
| --- | --- |
| Learn from all of the viewer's timeouts, not only the playout's | Not built. A delay of 370 ms would still need an earlier one of 62 ms. |
| A quarter of the live delay, the adaptive guard's maximum | Segments then leave 3.0 s after their ingest, on the boundary of the report's seconds, and three tests that count plays per second failed. It also takes 800 ms instead of 600 from a late-joining player. |
| A fifth | Kept. It covers the longest delay seen on a machine that was not starved, 676 ms. |

Two costs appeared in `watch`, and `PlayerSegment::paced_time` removes both. A player that connects over HTTP during the stream would have
started 600 ms early, and so stalled on a segment that needs its whole deadline. And a player that reads in real time would have counted as 600 ms
further behind.

Simulated, `SkipsNothingWhenItsProcessIsDelayedWithoutWarning`: 40 viewers are each delayed once, at all phases, during a takeover.

| delay | skipped of 640, before | after | stall |
| --- | --- | --- | --- |
| 180 ms | 0 | 0 | 0 |
| 370 ms | 8 | 0 | 0 |
| 700 ms | 22 | 0 | 0 |

The first version removed a settled segment's entry and download at its release. That changed when the scheduler ran, and so redrew every marginal scenario: seven
tests with fixed seeds failed. Over 24 seeds of two of them there was no harm, with 8 and 17 skips before and 10 and 14 after, but several rules of the fetcher take a
download's removal for its deadline. Now only the event comes early. The entry stays until its paced time, and the early release has its own timeout, which runs nothing
else. Even the played count in the next request had to wait, and then both scenarios gave the old results exactly. With segments shorter than 600 ms, that limits the lead to 200 ms plus one segment.
