# The pool's counters kept only 255 skips of an outage

Found by an independent test (`skip_counters_saturate_in_an_outage`): a viewer had 550 skips, and the seeders counted 265.

**Cause.** A request carries its connection's totals modulo 256, and the viewer's unsent count saturated at 255.

**Fix.** The unsent counts are wide, and leave in pieces. A connection gets a large piece only while it has no unacknowledged counts, because a seeder cannot tell an increase of 256 from none.

**A second fault**, found by reading: a seeder estimates its viewers from the segments that they report within 6 s, so the skips of a 60 s outage or pause counted as ten more viewers.
The estimate now takes from each request only as many skips as were due since the previous one. Counting only played segments was rejected by reasoning: a stream's skipping alert needs 20 viewers, and would end when they skip most.
On real processes, 10 viewers counted as up to 58 after the feed had omitted 30 s, and now as up to 10.

**Test.** `SessionLogTest.SeedersCountEverySkipOfALongOutageAndNoFurtherViewer`.
