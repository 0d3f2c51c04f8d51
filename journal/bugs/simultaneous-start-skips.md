# Viewers skip when all roles start at once (open)

Found in `lab`, with 60 seeders and all viewers starting 12 s into `test_day_takeover`. Each row is one run.

| run | viewers | skipped | slowest start | longest delay of a process |
| --- | --- | --- | --- | --- |
| simulated, the first 24 s | 1,500 | 0 of 21,275 | 3.6 s | |
| real processes, 6 cores | 1,500 | 19 of 55,176 | 5.7 s | 325 ms |
| real processes, 4 cores | 700 | 7 of 21,322 | 5.6 s | 293 ms |
| real processes, 4 cores, the first 24 s | 1,500 | 13,846 of 15,122 | 667 never started | 906 ms |

In the second and third row, all skips are due within 6 s of the start, on good links as well as bad ones. No run broke a promise.

With 1,500 viewers on seven otherwise idle cores, a later run skipped 40 of 54,859 segments. All viewers started, and no promise broke.

**Cause.** The viewers' own processes lack CPU time while all of them fetch their first segments at once. In a traced run, 44 of 1,500
viewers skipped. Each had played a segment, and then skipped one that was due within 6 s of the start. In the nine traces that were read,
the seeders reported no shortage, yet round trips rose to between 350 and 730 ms. The next segment then lacked repair rounds, or the
viewer took the delay for congestion, lowered its rate from 34 to 5 Mbit/s, and abandoned it. Seeders with little CPU time alone cost
one skip in 12 simulated starts of 500 viewers.

**What failed.** For its first 5 s, a viewer did not start while it had abandoned the following segment. Two real runs skipped 37 and 11
segments, against 4 and 45 without that, and six simulated ones did not change. It was not kept.

## Short pauses

A trace of that simulation showed another cause. Bursts that wait in the socket during a pause are read at once, so they measure an unlimited link, and the viewer then overflows its real one.
The fetcher detects only pauses of 400 ms. None of these changes is kept.

| change | skips per seed |
| --- | --- |
| none | 0.75, on 24 seeds |
| Pauses count from 100 ms, or from 200 ms | 0.67 and 0.42, on 12 |
| From 100 ms, only the pending jobs' measurements are discarded | 0.54, on 24. Viewers then start earlier, and lose their second segment instead. |
| Only their burst rates are | 1.7, on 24 |
| The third row, and a new viewer adds three or six times the pause to its reserve | 1.6 and 5.1, on 16 |

The kernel's receive timestamps would make the measurements exact, but a browser has none.

**Test.** `KnownIssueCpuShortageTest.ViewersThatLackCpuTimeAtTheirStartSkip` pauses the viewers as their host did.
