# Viewers were shed for a deficit that was about to end

Found by an independent test of the [shedding in an overfilled pool](overfilled-pool.md), which compared it with a build without it.
When the bitrate doubled for 6 s in a pool at 80%, four or five viewers were shed and skipped up to 17 s. When one of six seeders
was absent for 15 s, three were shed shortly before its return. `count_skipping_viewers` exempts shed viewers, so no test showed it.

**Cause.** Shedding needed only a deficit of any size for 3 to 5 s, and a late download. The live delay absorbs a small deficit for
about 10 s, while a shed viewer skips every segment. After a burst, the mean of 16 segments also keeps the pool full, so it cannot return.

**Fix.** A viewer asks for shedding once it skips and has lacked grants for 20 s. The former conditions apply only within 20 s of
a sender's failure, to a viewer that is left with under 70% of the stream's rate.

| skipped segments | no shedding | before | after |
| --- | --- | --- | --- |
| Burst, 21 viewers; real processes on one machine, 6 runs | 274 | 560 | 286 |
| Seeder absent for 15 s, 22 viewers; the same | 65 | 164 | 41 |
| Seeder paused for 9 s, 23 viewers; simulated, 8 seeds | 0 | 153 | 0 |
| Seeder absent for 25 s, 22 viewers; the same | 138 | 401 | 195 |
| One of 20 seeders fails every 10 s, the 80 early viewers; the same | 90 | 1 | 14 |
| One of six seeders is lost, the 8 early viewers; simulated, 5 seeds | 216 | 0 | 15 |
| Three of six are lost; the same | 1,405 | 73 | 73 |

The three builds ran at once on a heavily loaded machine. In one of the six bursts, all three made viewers wait. So did the fixed build in
5 of 15 runs of these and similar cases without a control, four of them in one batch in which independent pools skipped at about the same time.

**Cost.** In a lasting deficit that is small or follows a rise of the bitrate, viewers of any age skip for about 15 s longer.
A seeder that returns just after the shedding still costs more skips than without shedding: after over 20 s, or over 5 s if the deficit is severe.
A bitrate that exceeds the capacity for 14 s of every 28 sheds nobody. In an independent test of 180 s, the ten earliest of 21 viewers then skipped
241 to 278 s instead of 136 to 162, and all of them 525 to 546 instead of 749 to 767 (`EarlyViewersKeepTheirGrantsBetweenRecurringDeficits`).

**What failed.**
- A skip instead of a late download, alone: everybody skips in the burst, so it still cost 354 segments against 171 (simulated, 3 seeds).
- 16 s for every deficit: viewers of any age still skipped 12 s after a loss of two of six seeders.
- The 70% threshold without a failure: it passed in the simulator, but real processes still shed viewers in the burst.
- A skip as a condition of a severe deficit too: early viewers skipped in 6 of 8 seeds of the repeated failures, instead of 2.

**Tests.** `FullPoolTest.BurstOfTheBitrateShedsNoViewer` and `RestartOfOneSeederShedsNoViewer` exempt no viewer.
`LatestViewersWaitIfASmallDeficitLasts` checks that shedding still happens.
