# A viewer that joins between two streams can report a false skip (open)

Found by an independent test on real processes (`lastcore_joiner_between_streams_reports_false_skip`), and also in 0.4.0. On the worst link, 6 of 10 viewers with a delay of 12 s reported all of the ended stream before their first segment as skipped, and 1 of 10 with 4 s.

**Cause, by reading.** `Playout::begin_awaited_stream` moves the cursor to the next stream's origin, but the ended stream's entries stay in the timeline and are played. `PlaybackCursor::measure_distance` takes the first for a later stream, and returns its position.

**No fix was tried.** Dropping those entries changes which media a joining viewer plays. Resetting the cursor at the first played segment leaves the case in which that entry is skipped. No media is lost.

**Test.** `BroadcastTest.KnownIssueViewerThatJoinsBetweenTwoStreamsReportsAFalseSkip`.
