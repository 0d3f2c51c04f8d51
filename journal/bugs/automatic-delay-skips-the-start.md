# The automatic delay skipped the start of an awaited stream

Found by an independent test of 0.4.0 (`automatic_delay_skips_start_of_stream`): with the publisher 150 ms from the seeders, waiting viewers skipped the first 2 s.

**Cause.** A viewer waits for the first commit, which shows the stream's rate, if its delay leaves three rounds afterwards. An automatic delay is 4 s until that commit, which then shortens it to what a
download needs that began with the segment.

**Fix.** A viewer with an automatic delay does not wait, like one with a short fixed delay. I considered keeping the long delay for the first segments, but it shrinks by only 20 ms a second, so half a second more would have lasted 35 s.

**Test.** `ShortDelayTest.AutomaticDelayPlaysTheStartOfAnAwaitedStream`, for three segment durations and three links. The script passes on real processes.

**What remains.** A takeover by a standby whose feed is 300 ms earlier costs media at the automatic delay (`KnownIssueTakeoverCostsMediaAtTheAutomaticDelay`). A reserve for it would have to be held all the time, and
a takeover's 0.5 s would double the shortest delay. I did not build that.
