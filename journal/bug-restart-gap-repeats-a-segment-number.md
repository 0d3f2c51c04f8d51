# A restart gap is reported under a segment number that already has an event (open)

Found by an independent test of the operator's tools (`restart_gap_repeats_segment_number`). A recorder restarted in an input pause, and skipped
the first segments after it. Two `skipped` events had one number: 3 s, and then the earlier 15 s. Their sum was right.

**Cause.** `WatchSession::report_restart_gap` runs at the first played segment and always uses the number before it, even if the viewer has
reported that number. It came with the [report of the restart gap](bug-restart-gap-unreported.md).

**Not yet tried.** No fix was attempted. `watch` could hold its skips until it has measured the gap, and report the gap first.

**Expected failure.** `test_restart_gap_has_its_own_segment_number_after_other_skips`.
