# An outage at the start of the next broadcast multiplied the skips

Found by an independent test on real processes (`fixcore_outage_at_next_broadcast_multiplies_skips`), and also in 0.4.0. A viewer that missed the first 12 s of a broadcast reported 90 s, if the previous one had no end.

**Cause.** Without an end, the cursor stays on the old timeline until an entry has a position. The distance to the next stream is at least that stream's position, because a report of the old stream must not cover it.
The reports of the new stream's own numbers therefore never shortened that distance, and each one included all earlier ones.

**Fix.** The reporter sums the reports of entries without a position by epoch. Those in the candidate's timeline reduce that lower bound.

**Rejected.** Moving the cursor to the next stream's origin, as after an end, needs a dated commit of that stream. The first reports can be due before the viewer has one.

**Test.** `StreamBoundaryTest.OutageAtTheStartOfTheNextBroadcastIsReportedOnce`.
