# A restart gap was reported under a segment number that already had an event

Found by an independent test of the operator's tools (`restart_gap_repeats_segment_number`). A recorder restarted in an input pause, and skipped
the first segments after it. Two `skipped` events had one number: 3 s, and then the earlier 15 s. Their sum was right.

**Cause.** Only a played segment had a position, so the [restart gap](restart-gap-unreported.md) waited for the first one.

**Fix.** A `SkippedEvent` has its position too, and `watch` reports the gap before its first event of either kind. The exception is a skip on
another timeline of which no commit has arrived, since only a commit relates the timelines.

**Test.** `test_restart_gap_has_its_own_segment_number_after_other_skips`.
