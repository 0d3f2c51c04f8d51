# A pipe that began just before the previous stream's end lost its first keyframe interval

Found by an independent test of the core (`overlapping_next_pipe_loses_start_unreported`). No skip was reported, and the status was 0.

**Cause.** It began too late to be reported as a standby, so the stream ended. The next stream omitted every segment that had begun before that end.

**Fix.** An input that begins at most 1 s before the end is published from its first byte.

**Cost.** Another encoder of the same program that starts in its last second repeats that second.

**Test.** `PublisherReturnTest.PipeThatBeginsJustBeforeTheEndKeepsItsStart`.
