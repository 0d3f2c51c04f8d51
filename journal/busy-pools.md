# Windows in a busy pool, and failures of most of a pool

All figures are simulated.

## Problem

Of 2,500 searched scenarios (seeds 950001 to 952500, commit a709028), 104 broke `recovery` for segments that no outage
had held up. A single failure was rarely the cause: 2 of 300 generated runs broke it with one or two seeders lost at 78 to
90% utilization, against 24 of 300 with half of the pool or more. In the traces, a plan for a whole segment put a range
into a queue of 500 ms while another sender idled, and a failed sender's jobs moved to whichever sender had the largest
limit, whatever its queue.

## Method

The simulation is chaotic: a set of failing runs shrinks by a third under any change. I therefore gave each failing
scenario three new seeds. The set has 480 runs at a live delay of 4 s or more, and its count of failing runs has a noise of
about 7. Each row removes one change from a build that had all of them.

| build | failing runs | skips that break the promise |
| --- | --- | --- |
| All changes | 190 | 1,862 |
| Without windows while a sender is saturated | 198 | 3,152 |
| Without large repairs and failovers through the windows | 202 | 1,997 |
| With a segment abandoned as soon as the rate is too low | 200 | 2,006 |
| Without polls when all senders are silent | 196 | 1,867 |

The first three stayed. The polls stayed for their own case: a paused majority at 1.2 Mbit/s was noticed after 3 s,
because a job for a part that no sender has shown to exist has no timeout. There, skips fell from 24 to 6 over 12 seeds,
with all of these changes.

## Options that gained nothing

The same set, with the option removed. None is in the code.

| option | failing runs without it (190 with it) |
| --- | --- |
| Give up older segments when a newer one would lose its reserve | 188 |
| Let an unacknowledged job wait in a reported queue | 194 |
| Treat a new viewer as playing once it has lost a sender | 196 |
| Presume the stream's rate for 1.5 s after a shortage begins | 190 and 191, in two forms |
| Keep repairs from senders that have not opened, and batch none in the last three rounds | 181 |
| Add senders while the present ones have queues | 191 |
| Distrust the tickets that are as old as one that failed | 186 |
| Give the link pacer a window at saturated senders | 190 |

Each came from a trace in which it was the evident cause of a skip. That was my wrong guess, eight times: after an
overload the pool's capacity is the limit, and a change that saves one viewer's segment costs another's. On a subset of
258 runs (94 failing), freeing the slot of a suspected sender gave 94, and trusting an unmeasured link sooner 98. Windows
sized by the desired rate instead of the grant raised the whole set from 137 to 149.

## Regressions on the way

| symptom | cause | change |
| --- | --- | --- |
| At 91% utilization, 200 to 230 skips followed a restart of the pool and did not end. Plans had 0 to 126. | Windows of 1.25 shares kept queues of 500 ms, so every viewer stayed late and sent repair copies. | 0.96 shares at a saturated sender: 28 to 55. A factor that follows the reported backlog gave 109 to 162, and fewer copies 200 to 230. |
| With half of a full pool draining, 18 skips in 16 runs, against 2 | A retiring sender left as soon as it had no job, which with windows is at once. Its replacement then refused. | It stays until the confirmed grants cover the stream: 3. |
| A 1.27-times link passed for contended | The minimum request rate, 1.22 times the demand, did not drain the viewer's own queue. | 1.1 times behind a queue. Only one seed shows this. |
| Skips at a 2 s delay rose from 8,186 to 8,967 | A window waits for its previous packets. | Busy senders get windows only with three repair rounds: 8,281. |
| Requests per viewer-second rose from 13 to 27 in `herding`, and from 19 to 48 in `near_saturation` (scale 0.15) | One request per burst | Only for senders with caps under 40 times the stream's rate, whose CPU has room for that. |

Entering the mode only at a backlog of 200 ms would cost fewer requests, but skipped 115 instead of 35 with half of a pool
down for 1.2 s.

## Most of the pool corrupts packets

A viewer left each sender after one corrupt packet. With 28 of 30 seeders corrupting 5%, it spent seconds on handshakes,
and 40 viewers skipped 134 to 158 segments in 20 s. Once two senders have left for corruption within 3 s, the others are
now last resorts: they stay until clean senders can carry the stream. The same runs skip none.

## Delayed segments

The windows attempted a begun segment with no repair round, and gave up one that had not begun with 1.5 s left. One round
for both, outside saturation, lowered the promise-breaking skips of segments that an outage held up from 846 to 618 on
the 480 runs. The others stayed: 928 and 917.

## A 2 s live delay

Of 300 runs with one or two failed seeders, 33 broke `recovery` before this work and 32 after it. Most skips lack one to
five packets, on paths of 200 to 380 ms that leave one or two repair rounds. Starting the windows up to 300 ms earlier
where rounds are scarce lowered those skips from 537 to 448.

## Result on fresh seeds

Seeds 960001 to 962000 of the search, which no change was tuned on, from a709028 to b37acea. That range includes the work on
replication and outages. Scenarios that broke `recovery` fell from 102 to 89, and their violations from 2,665 to 2,038. Those
that broke `replication` stayed at 6, three of them impossible. The gain is much smaller than on the selected set.

Two more options gained nothing on the 480 runs (143 failing): keeping an infeasible segment in the link pacer (141), and
requiring three or four repair rounds while the grants are short (146 and 137).
