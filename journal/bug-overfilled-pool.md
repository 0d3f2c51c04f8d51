# In an overfilled pool, everybody skipped and nobody waited

Found by an independent test of changing links, after a loss of two of six seeders and after a dip of the bitrate.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| Grants followed the mean of 16 segments, so a dip admitted the waiting viewers. | Viewers reserve at least 95% of the highest mean of the last 60 to 120 segments, and follow a rise of over 30% after three segments. |
| A seeder that lacks only bytes stated no refusal to a playing viewer, so none yielded. | A viewer that is behind and has lacked grants for 1.5 s, or for 5 s after a sender failed, states a required rate. A full seeder sheds later sessions for it, and a viewer that still lacks grants waits. |
| Waiting viewers took all of a returned seeder, while the shares that had failed over stayed in the others' reserve. | A viewer that has never played takes no offer while the seeders that it knows average over 90%. |

| segments that the early viewers missed | simulated, 10 seeds | real processes, one run |
| --- | --- | --- |
| dip to about a quarter | 898 before, 0 now | 102, 0 |
| doubled bitrate | 1,304, 0 | 141, 0 |
| loss of two of six seeders | 596, 36 | 47, 1 |
| one of 20 seeders fails every 10 s | 119, 0 | 3, 0 |

The searches `mass`, `brief` and `hostile` broke `recovery` in 3, 0 and 25 of 150, 150 and 600 scenarios, before and now.

**Cost.**
- A Request has a new optional field. A viewer that states a false age and rate can displace later sessions from a full seeder,
  for up to 8 Mbit/s per connection. A token with over four connections there is shed first.
- Viewers of any age can skip in the first 10 s after a loss of seeders. A shed viewer sometimes plays a single segment while it retries.
- After a lasting drop of the bitrate, a full pool admits more viewers only after one to two minutes. With segment sizes that vary by 40%, it
  played 4% fewer segments.
- If half of a pool at about 72% fails for 7 s, six runs skip 441 segments instead of 354, because viewers yield just before the return.

**What failed.**
- Yielding after 1.5 s also after a failure: viewers resumed a segment too late if the seeders returned after 4 to 6 s. 72 such runs had 59 `recovery` violations, and have none with 5 s.
- Shedding without the reserved rate: the dip still cost 216 segments.
- Following every rise of three segments, and peaks from the eighth segment on: 7 of 400 scenarios of `small` broke `recovery`,
  against 3 without a reserved rate and 4 with the thresholds above. Ending a rise at the threshold at which it begins cost 35 segments of the doubled bitrate.
- With 48 of 51 seeders dead, viewers that had yielded heard no Welcome for over 20 s, and broke `deadline`. After 4 s of silence,
  they now also probe the seeder that answered last.
- `upload_cap` violations came from the checker's own parser, which did not know the new field.

**Tests.** `FullPoolTest.*`, `RequiredRateTest.*` and `WireObserverTest.*`.
