# The library counted a long gap as one segment

Found by reading, in an independent test of the clients.

**Cause.** The viewer reports a gap whose numbers it never learned, such as a missed epoch, in one event with a count. The
metrics of `watch` used that count, and the library's queue replaced it with 1.

**Fix.** The library's range has that count, and ends at the event's number. It never includes the number of an earlier event,
because `segment_count` is documented as a range of numbers. A gap that used up fewer numbers, such as an encoder outage,
therefore still has a lower count than in the metrics. `duration_ms` was always right, and the example now prints it.

**Test.** `EventQueueTest.CountsALongGapAsSeveralSegmentsWithoutAPlayedNumber`.
