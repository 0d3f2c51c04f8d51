# A recorder that restarted around the end of a stream misreported its gap

Found by independent tests of the clients and the core.

- **A restart after the last deadline reported nothing** until a next stream played (`recorder_restarted_after_the_end_reports_no_gap`). Such a
  viewer never starts, so it reaches no end. `watch` now reports the gap once the newest commit has been the recorded stream's end for one live
  delay, when none of it can be played any more. That needs a seeder that has the commit. A restart 35 s after the end
  also reported the gap, in one run. Test: `test_restarted_viewer_reports_the_gap_after_the_last_deadline`.
- **A recorder that had only skipped in the next stream reported no gap** (`recorder_omits_restart_gap_in_next_stream`). Its position file
  still said that the stream had ended. A skip of the next stream now clears that. Test: `RecordingFileTest.SkipAfterTheEndOfAStreamBeginsTheNextOne`.
- **A recorder that missed two ends reported the idle time too**, 25 s for 10 s (`recorder_restart_gap_includes_idle_time`). A commit had
  the length of the last ended stream only, and now has [the total](two-missed-ends.md). Test: `RecordingEndTest.GapOverTwoStreamEndsOmitsTheIdleTime`.
