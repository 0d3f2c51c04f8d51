# After a short outage, the exit status can differ from what viewers played (open)

Found by an independent test of the fixes (`short_partition_at_end_fails_complete_stream`). After a partition of 1.45 s, `publish` exited
with 1 although the viewer had played everything. In the other direction, 5 of 7,200 simulated outages had status 0 and a complete
stream, while the viewer reported a skip.

**Cause**, from reading. The publisher knows only when a segment was confirmed, and allows viewers a quarter of the live delay from then.
No fix was tried.

**Expected failure.** `PublisherReturnTest.KnownIssueStatusAfterAShortOutageDiffersFromWhatViewersPlay`.
