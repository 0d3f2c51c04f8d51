# A recorder that restarted near the end of a stream never reported its gap

Found by independent tests of the clients and the core (`restarted_recorder_omits_gap_before_stream_end`). 19 s were missing, with status 0.

**Cause.** Only the first played segment reported the restart gap, and the run saved the stream's end although it had played none.

**Fix.** The viewer's statistics name the last end that its playout has reached. `watch` reports the gap up to there, whether it exits or waits for the next stream.

**Test.** `test_restarted_viewer_reports_the_gap_before_the_end_of_the_stream`.
