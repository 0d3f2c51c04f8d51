# In an overfilled pool, everybody skipped and nobody waited (partly open)

Found by an independent test of changing links, after a loss of two of six seeders and after a dip of the bitrate.

**Cause.** A seeder that lacks only bytes stated no refusal to a playing viewer, so none yielded.

**Fix.** A viewer that is behind and has lacked grants for 3 s, or for 5 s after a sender failed, states a required rate. A full seeder
sheds later sessions for it, and a viewer that still lacks grants waits. [A later fix](shedding-in-a-short-deficit.md) extends this to 20 s
unless the deficit is severe.

**Cost.**
- A Request has a new optional field. A viewer that states a false age and rate can displace later sessions from a full seeder,
  for up to 8 Mbit/s per connection. A token with over four connections there is shed first.
- Viewers of any age can skip in about the first 10 s after a large loss of seeders, and 25 s after a small one. A shed viewer sometimes plays a single segment while it retries.

**Open.**
- Grants follow the mean of 16 segments, so a dip admits the waiting viewers, and shedding follows a rise late.
- Waiting viewers take all of a returned seeder, while the shares that failed over stay in the others' reserve. The next failure sheds them.
- Among 16 full seeders of 10 Mbit/s and one of 400, one of 20 late viewers never starts in one of four simulated seeds. It did so
  before any of these changes, and was not traced.

## Two further fixes, which were removed

- **Reserved rate.** Viewers reserved at least 95% of the highest mean of the last 60 to 120 segments, and followed a rise of over 30% after three segments.
- **Reserve check.** A viewer that had never played took no offer while the seeders that it knew averaged over 90%.

With both, and with shedding after 1.5 s, they helped an overfilled pool. These figures were not measured again for shedding alone:

| segments that the early viewers missed | simulated, 10 seeds | real processes, one run |
| --- | --- | --- |
| dip to about a quarter | 898 before, 0 after | 102, 0 |
| doubled bitrate | 1,304, 0 | 141, 0 |
| loss of two of six seeders | 596, 36 | 47, 1 |
| one of 20 seeders fails every 10 s | 119, 0 | 3, 0 |

If half of a pool at about 72% failed for 7 s, six runs skipped 441 segments instead of 354, because viewers yielded just before the return.

But an independent test of bitrate changes and mixed caps found regressions in pools that were not overfilled, which is the usual case.
On real processes:

| case | with both | without them | cause |
| --- | --- | --- | --- |
| 16 seeders of 10 Mbit/s and one of 400, half used | 6 of 20 late viewers never started | all start | The check gave each seeder the same weight, so full small ones outweighed a large one. |
| The bitrate doubles for 6 s in a pool at 62% | 4 viewers skipped 11 segments, 2 were shed | no skip in 4 runs | The first viewers to ask reserved the free capacity, and the deficit outlasted the burst. |
| The bitrate falls from 4 to 1.5 Mbit/s | 8 of 14 new viewers did not start, at 44% of the caps | all start | The peak stayed reserved. |
| Two of six seeders fail 22 s after that fall | 3 viewers were shed and skipped 47 segments, at 70% | no skip | Earlier viewers shed later ones for a rate that they did not use. |

The burst is marginal: a build without shedding skipped one segment in one of six runs, and shedding after 1.5 s skipped 6 in four runs.
In 36 simulated bursts of 4 to 8 s, shedding after 1.5 s added 7 skips to 145, and shedding after 3 s adds none.

**What else failed.**
- Yielding after 1.5 s also after a failure: viewers resumed a segment too late if the seeders returned after 4 to 6 s. 72 such runs had 59 `recovery` violations, and have none with 5 s.
- Shedding without the reserved rate: the dip still cost 216 segments.
- Following every rise of three segments, and peaks from the eighth segment on: 7 of 400 scenarios of `small` broke `recovery`,
  against 3 without a reserved rate and 4 with the thresholds above. Ending a rise at the threshold at which it begins cost 35 segments of the doubled bitrate.
- With 48 of 51 seeders dead, viewers that had yielded heard no Welcome for over 20 s, and broke `deadline`. After 4 s of silence,
  they now also probe the seeder that answered last.
- `upload_cap` violations came from the checker's own parser, which did not know the new field.

**Tests.** `FullPoolTest.*`, `RequiredRateTest.*` and `WireObserverTest.*`. The expected failures are `FullPoolTest.KnownIssue*`.
