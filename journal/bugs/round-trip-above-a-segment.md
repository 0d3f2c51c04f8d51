# A round trip above the segment duration made a viewer fall behind

**Found** in simulation, while tracing why the [message budget](../message-budget.md) skipped more on a clean link of 1.3 s.

**Symptom.** At a round trip of 1.3 s, viewers with 10% loss fetched the whole stream and played none of it. Clean links skipped 1 to 3%. Test day's overloaded machines had a median round trip of 0.94 s.

**Cause.** A predicted segment was requested only once a packet of its predecessor had arrived. Each request therefore followed the previous one by a round trip, which is more than the 1 s that a segment adds. The viewer
slipped until an announcement made it request a segment late, without a round for repairs.

**Fix.** If the round trip is over three quarters of a segment, it suffices that the predecessor has been requested.

Simulated, 12 viewers, seed 5. The round trip rises from 100 ms at 8 s. Skips are of 598 segments.

| link | without the budget | with it | with it and this fix |
| --- | --- | --- | --- |
| 1.3 s, no loss | 6 | 10 | 1 |
| 1.6 s, no loss | 33 | 16 | 0 |
| 2 s, no loss | 71 | 52 | 2 |
| 1.3 s, 2% loss | 19 | 64 | 6 |
| 1.6 s, 2% loss | 494 | 498 | 215 |
| 1.1 s, 10% loss | 27 | 18 | 10 |

**Test.** `MessageBoundTest.RoundTripAboveTheSegmentDurationCostsNoSegment`.
