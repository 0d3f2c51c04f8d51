# Admission at a pool that is exactly full

Wire version 4 made a viewer 0.6% larger, and several tests of full pools failed. Running each scenario on many seeds showed one
regression and three older defects. All figures are simulated, and count failing seeds.

| symptom | 0.3.0 | version 4 | fixed | cause and change |
| --- | --- | --- | --- | --- |
| The last of 32 viewers is refused. | 0 of 16 | 6 of 16 | 1 of 16, and it plays in time | Rate changes under 3% were not sent, so grants were stale. At a nearly full sender the tolerance is 0.5%. |
| A waiting viewer has not finished 6 s after the end, in two scenarios. | 5 of 32 | 7 of 32 | 0 of 64 | Retries backed off to 6 s. It now also polls the last seeder that answered, after 3 s of silence. |
| A viewer waits although a large seeder has capacity. | 3 of 16 | 2 of 16 | 0 of 48 | That seeder had not answered, and single probes cycled through the small ones. Each retry now also probes a larger seeder. |
| A viewer with late grants skips its second segment. | 3 of 48 | 4 of 48 | 0 of 48 | It started without a forecast. With under four senders, one of them full, it now needs one for up to 10 s. |

A viewer that has never played does not poll a seeder that lacks CPU time, so it can still learn of the end late.

## Wrong guesses and rejected options

- The first row looked like shedding at a seeder's restart, but the viewer was refused 13 s before the restart.
- Sending only small decreases of a rate failed 0 of 16. It was rejected because it reserves the minimum of a noisy demand.
- Probing the largest unanswered seeder first, for three probes only, still failed 3 of 48.
- Counting a full sender's whole grant as its limit changed none of the four seeds of the last row: those viewers had whole grants.

## Open: a restart of the whole pool at 91%

`DoesNotCollapseAfterTheWholePoolRestarts` misses its 2,900 viewer-segments on 1 of 16 seeds, because lossy viewers start late. Its late
skips follow the load: 68 to 87 with 0.3.0, 76 to 97 with 0.3.0 and caps that are 0.7% smaller, and 73 to 99 now, against a limit of 100.

## Open: a restart of half of the pool at 75%

The scenario of `KnownIssueWindowsSpreadTheBacklogOfABusyPool` breaks `recovery` on 0 of 32 seeds with 0.3.0, and on 1 of 32 both before and
after these changes. They moved it from seed 23 to seed 4, which the test runs. The cause was not traced.

## Earlier: waiting viewers take the failover reserve

In `KnownIssueWaitingViewersTakeTheFailoverReserve`, an early viewer skips on some seeds. A prototype kept a new viewer waiting while
most of the caps in its Welcomes of the last 2 s were above a utilization limit.

| version, 16 seeds | seeds with an early viewer's skip | shed viewers |
| --- | --- | --- |
| 0.3.0 | 2 | 118 |
| version 4 | 2 | 124 |
| with the four kept changes | 3 | 129 |
| with the polls, the 0.5% tolerance and the rejected probe order | 7 | 97 |
| and the prototype at 92% | 0 | 11 |
| at 91% | 0 | 7 |

At 91%, about 110 viewers played at the end instead of 115, which matches the admission limit of 90%. The prototype is not kept, because
its wait has no bound: playing viewers do not move to a new seeder with a worse path, so nobody would use that seeder. The untried
bound is to wait only while every seeder with an offer has a process ID that the viewer first saw under 5 s ago.

## The median rate

Grants followed the mean of 16 segments, so a dip admitted viewers and a rise was noticed late. [An earlier fix](bugs/overfilled-pool.md) reserved the peak, which kept
viewers out after a lasting drop and shed them in a burst. The median has neither fault: a change that lasts under 8 s does not move it, and a longer one moves it at once.

| change, each with the previous ones | effect on `FullPoolTest`, seed 1 |
| --- | --- |
| Viewers reserve the larger of the mean and 97% of the median. | A dip of 6 s costs no skip. |
| A viewer that falls behind for lack of grants holds that rate for 64 segments. | The third recurring deficit costs no skip. These two were measured together. |
| Grants under 90% of the median are a severe deficit, without a failure too. | After a doubling, 5 viewers still skip from 15 s on, until 43 s. |
| Under 100%, and a saturated sender's delay is no failure. | 4 do, until 23 s. |

A constant bitrate gives the same reservations as before. Serving strictly by seniority would spare the early viewers the first skips too. It was not built, because
the first 6 s of a rise cannot be told from a burst, in which the latest viewers would then skip every segment (`BurstOfTheBitrateShedsNoViewer`).

## The deficits that the first shedding left

After a doubling, a few viewers kept skipping with grants of 4.24 Mbit/s for a stream of 4.30. Their deficit was severe, but its timer restarted about once a second, so it never
reached 3 s. I blamed small offers in Welcomes; ignoring those changed nothing. A seeder that lacks bytes refuses a playing viewer only within 5 s of a shedding, so that refusal
proves that the deficit has lasted, and the viewer now asks for its rate at once.

| seeds 1 to 4 | before | after |
| --- | --- | --- |
| Viewers that never waited, and skip 15 s or more after the rise | 4, 2, 2, 5 | 0, 1, 0, 1 |
| Those among the 14 earliest | 2, 0, 2, 2 | none |
| All skips of the 14 earliest | 26, 21, 25, 20 | 19, 19, 22, 16 |

The last row stays an expected failure. Those segments begin 4 to 8 s after the rise. A burst of 6 s at 85% of the caps is the same until then, and needs about 36 of its 180
segments dropped. `BurstOfTheBitrateShedsNoViewer` permits each viewer three, so the 16 latest could bear them only with a nearly perfect scheduler.

## The reserve after a seeder's return

While a Welcome of the last 8 s showed over 92%, a waiting viewer that has never played now asks an offering seeder again after 5 s, instead of taking its offer. That is the bound
which the prototype above lacked. Shed viewers fell from 14, 8, 8 and 16 to none on seeds 1 to 4, and 111 to 114 played at the end instead of 115 or 116.
The first version also delayed a viewer after a fall of the bitrate, so an offer of a second seeder now ends the wait.
