# A restarted recorder reported an input gap a second time

Found by reading, and reproduced on real processes: a recorder reported an input gap of 2.1 s, was restarted with a longer live delay, and
reported it again.

**Cause.** `watch` compared a skip only with the last recorded number, not with the skips that followed that.

**Fix.** It removes from each skip, by position, what the recording and its reports already cover.

**Test.** `test_restarted_viewer_with_a_longer_delay_does_not_report_an_input_gap_again`.
