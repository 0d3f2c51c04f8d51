# The backlog after an outage

All figures are simulated. A *bad skip* is one that `recovery` forbids.

## Problem

When most of a pool returned, viewers skipped the first segments that began after the return, although each had its whole
4 s. A trace of what the pool sent in each 250 ms showed why. All viewers had the same three segments to catch up on and
fetched them oldest first. The pool was full for 5 s, most of the old segments failed anyway, and every later segment
started as late as they had.

Four generated families measured the options:

| family | scenarios |
| --- | --- |
| return | 4 to 42 seeders of 2 to 5 stream rates at 35 to 80% utilization; 80 to 100% of them are down for 0.5 to 5 s |
| stall | all seeders, or the viewers' links, are silent for 0.4 to 2.2 s, at 20 to 70% |
| publisher | one seeder is killed, and then the publisher is paused or cut off for 0.5 to 6 s, at 20 to 60% |
| full | 8 seeders at 91% with 10% loss and 330 ms restart after 5.3 s; the figure is the skips after the restart, by seed |

## Options

*Return*, 100 scenarios. Each row adds to the last kept one.

| change | runs that break `recovery` | bad skips | skips |
| --- | --- | --- | --- |
| none | 20 | 160 | 5,840 |
| Fed seeders reserve no rate at their peers (kept) | 18 | 90 | 5,647 |
| While the senders are full, give up a segment that began 1.5 s before the shortage ended unless it leaves three rounds | 7 | 53 | 7,271 |
| The same with 2 s | 9 | 23 | 6,705 |

*Return*, 160 scenarios:

| change | runs | bad skips | skips |
| --- | --- | --- | --- |
| no shedding, 12 probes at a time | 33 | 195 | 9,124 |
| shedding, three rounds | 15 | 30 | 10,416 |
| and 12 probes at a time whenever the viewer is starved | 11 | 38 | 10,468 |
| and no sender from a ticket that predates the failure | 14 | 47 | 10,519 |
| shedding, two rounds, with the verdict on unplanned segments revised on every pass (kept) | 15 | 30 | 9,678 |

Shedding therefore trades about 6% more skips of old segments for five sixths of the broken promises. Faster probing and
other rules for old tickets gained nothing.

With the faster restart of seeders and the changes below, the same 160 scenarios have 8 runs, 11 bad skips and 7,373 skips.

## What the first version got wrong

| symptom | cause | remedy and its gain |
| --- | --- | --- |
| *Full* skipped 134 to 277 after the restart, more than without shedding. | Restarted seeders report 0% utilization, so every viewer had requested its backlog before any sender looked full. At 91% that queue never drains. | Judge by the utilization from before the outage: 6 to 66. |
| Segments were given up at 25% utilization. | A viewer's own burst counted as a full sender, and so did the first sender to answer. | Only saturation or 85% counts, and not while a sender is suspected: 1% fewer skips. |
| Two false suspicions counted as an outage. | | A shortage must last 400 ms. |
| A segment with 2.6 s left was given up. | The window allocator judged it by the grant of the first sender to return. | It assumes the stream's rate for 1.5 s: 16 bad skips to 11. |
| Segments that were two thirds complete were given up. | The limit for a remainder was 15%. | 40%: 2% fewer skips in *return*, 5% in *stall*. At 60%, bad skips rose from 10 to 15. |

## Two more attempts

Both families had only 2 runs of 200 with a violation before, and neither change is kept.

| family | change | runs | skips |
| --- | --- | --- | --- |
| 20 to 40% of 3 to 8 seeders fail for 1.5 to 5 s, and return to 76 to 88% | none | 2 | 3,213 |
| | A saturated pool that grants under 90% counts as an outage | 2 | 3,336 |
| | and only segments of the last second are protected | 4 | 3,559 |
| repeated failures at 80 to 90%, with sizes that vary by 30 or 50% | none | 2 | 354 |
| | Early fetch while most senders are above 85% | 1 | 335 |

## One stall is not congestion

After a silence of all senders, every timeout margin rose to 625 ms, as a defense against seeders that are short of CPU.
Repair rounds then took 830 ms, and the circuit breaker read the margin as a deep queue and cut the rate to 60%. An outage
of 1 s cost up to five segments. *Stall*, 120 scenarios:

| change | runs | bad skips | skips |
| --- | --- | --- | --- |
| none | 8 | 40 | 2,706 |
| never raise the margin | 0 | 0 | 2,322 |
| raise it at the second stall within 5 s (kept) | 0 | 0 | 2,325 |
| and large repairs at up to three times the stream's rate | 0 | 0 | 2,231 |
| and early fetch for every viewer | 1 | 2 | 1,681 |

Faster large repairs gain too little to give up their simple bound. Early fetch buys a second of buffer, but has the costs
that early-fetch.md lists.

A viewer that is left with full senders now also keeps using a draining one. With half of a pool at 85% restarting after
SIGTERM, skips fell from 14 to 0 over 16 seeds.

## Not solved: the backlog of a publisher

A publisher that returns publishes up to three segments at once, with under 1, 2 and 3 s left. The checker requires each
one that a perfect protocol could deliver, and about 40% of the *publisher* runs miss one. Nothing that I tried on the
viewer's side moved that:

| change, 80 scenarios | runs | bad skips | of those, with over 2.25 s left | skips |
| --- | --- | --- | --- | --- |
| none | 33 | 434 | 14 | 914 |
| Plan a segment as complete once a later one is announced | 33 | 438 | 17 | 902 |
| and fetch a late one at the full rate | 32 | 410 | 20 | 935 |
| and fewer copies while a sender has a queue | 32 | 412 | 18 | 934 |
| and start none that leaves no repair round at the fair rate | 39 | 459 | 6 | 1,007 |
| and start none that cannot be sent once at the fair rate | 36 | 413 | 0 | 917 |

Only the last rule is kept, by itself and for segments that start over 2 s late without an outage of the senders. On 160
scenarios it changes neither the 71 runs nor the 1,800 skips, but the segments with over 2.25 s left lose 4 instead of 29.

Two thirds of those skips had under 1 s left when the outage ended. Publication takes 0.2 to 0.45 s of that, and the
announcement, the request and one repair take two and a half round trips. Standing requests for predicted segments would
save one round trip; they were not built, because a band of some 300 ms would remain in which the bound is met and the
segment is not. catch-up.md accounts for that time, and lists later attempts.
