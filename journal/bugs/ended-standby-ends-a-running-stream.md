# A standby whose input had ended turned a crash into the end of the stream

Found by an independent test of the core (`ended_fallback_standby_ends_running_stream`). Its fallback file had ended just before the primary
was restarted. Recorders exited with 0 after 6 of 16 s.

**Cause.** Any standby with an ended input took over, and marked the end if it had nothing to add.

**Fix.** It computes its resume point first, and begins no epoch if it has nothing to add and lacks the end of the stream.

**Test.** `SuccessionTest.StandbyWhoseInputHasEndedEarlierDoesNotEndTheStream`.
