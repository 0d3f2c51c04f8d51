# A lasting surge overfills a shared core (open)

Found by an independent test on real processes, `cpu_overload.py`. Six seeders on one core carried 6,193 viewers, and a pause of 1 s cost
70% of those no skip. At three times that demand, only 62% of the capacity played in the worst 5 s, where the script expects 85%.
In further runs, viewers that had been watching skipped too. 0.2.0 reached 73% in one run.
In three alternating runs on an idle machine, 0.2.0 reached 51, 113 and 119%, and 27be5d7 108, 158 and 89%. The measured capacity itself
varied from 4,301 to 6,193 viewers, so the script passes or fails by chance, and shows no regression.

**Cause**, from traces of the CPU estimates.

- A seeder that is idle for a moment counts on that time, although five others count on it too. With thousands of viewers waiting, the pool
  fills the whole core within a second. New sessions are shed again only above 105%.
- This host's speed varied: the same 4,335 viewers took 42 to 86% of the core in different runs. A slower period then causes an overload,
  in which the estimate falls to 70% and viewers are shed down to 65% of that.
- The estimate's rebound passes for the return of the CPU, and fills the pool again. Viewers that are admitted within one saturation do not
  count as demand, so the next overload is noticed late.

| attempt | playing in the worst 5 s, in percent of the capacity, for each run |
| --- | --- |
| None | 62, 54, 81, 62, 51 |
| No admission above 65% after 1 s of saturation | 26 |
| Admitted viewers count as demand, and a saturation does not raise the estimate | 69 |
| The core's load limits the estimate after a saturation, new sessions are shed above 89%, and readmission needs a larger rebound | 61, 61, 54, 60 |
| No admission above 65% within 2 s of any saturation | 105, 71, 80, 88 |
| That, and shedding above 89%; in the last three also the larger rebound | 94, 87, 90, 76, 81 |
| That rule alone, and only while retries are scheduled over 2 s ahead | 70, 67, 75, 85 |

None was kept. None passes reliably, and the best rule delays a crowd that fits: the late starts of 300 simulated viewers cost 214 to 260
segments instead of 45 to 73.

**Test.** `KnownIssueCpuShortageTest.SlowdownOfAFullCoreCostsEarlyViewersSegments`. The simulator needs an explicit slowdown to show it.
