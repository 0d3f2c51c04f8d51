# The automatic delay ignores skips before the first played segment (open)

Found by an independent test on real processes (`lastcore_automatic_delay_shrinks_while_all_segments_skip`), and also in 0.4.0. Viewers that joined between two streams skipped the next one's first 1 to 2 s, and 3 to 13 s with 18 viewers at one address.
Their delay fell from 1620 to 1500 ms meanwhile. A fixed delay of 2000 ms lost 1 to 3 s.

**Cause.** `Playout::skip_first_entry` records a miss only after a played segment, because the segments of a join are late for other reasons than the link. Why these downloads are slow is not traced.

**No fix was tried.** Counting the misses of a viewer that has awaited the stream would shorten the series. It could also lengthen the delay at every stream's start, which was not measured.

**Test.** It has no expected failure, because the slow downloads have not been reproduced in the simulator.
