# After a short outage, the exit status can differ from what viewers played (open)

Found by an independent test of the fixes (`short_partition_at_end_fails_complete_stream`). After a partition of 1.45 s, `publish` exited
with 1 although the viewer had played everything. In the other direction, 5 of 7,200 simulated outages had status 0 and a complete
stream, while the viewer reported a skip.

**A delayed confirmation (fixed).** The publisher timed the heartbeat that confirmed a commit, so an outage just after a commit
made that segment seem late. After a silence, heartbeats now say for how long the seeder has had its newest commit, in the existing
age field. Sending it whenever a commit was 1.1 s old also worked, but was not limited to outages.
Test: `PublisherReturnTest.OutageThatDelaysOnlyTheConfirmationOfACommitIsNoError`.

**A commit in the last quarter of the live delay (open).** Whether it is played depends on each viewer, which the publisher does
not hear, so no status fits all: `SameLateCommitIsPlayedOrSkippedDependingOnTheViewer`. The status remains 1.
Expected failure: `KnownIssueStatusAfterAShortOutageDiffersFromWhatViewersPlay`.

**Status 0 after a skip (fixed).** Seeds 1703, 3038 and 3643 of `draw_outage_plan` cut the primary off before the commit of a segment
that the viewer has heard of. The viewer skips it at its deadline, and a standby whose copy is 6 to 7 s later then publishes it with
a new one. The rule for files, that a successor's first segment is late after such a wait, would also fail the takeovers by a later
copy that cost viewers nothing. A standby's voters therefore send it the ingest record of a failed publisher's open segment, in the
heartbeat's existing field, and the rule applies to a pipe only with that record. Of seeds 1 to 4,000, only those three changed their status.
With records from all seeders, `LargePoolTest.SlowPublisherRecoversFromARestart` failed.
Tests: `SkippedSegmentThatALaterCopyPublishesIsAnError` and `TakeoverByALaterCopyIsAnErrorOnlyAfterASkip`.
