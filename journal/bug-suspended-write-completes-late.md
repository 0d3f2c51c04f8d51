# A suspended `watch` completes its write after the deadline

Found by [the check of the promises](promise-check.md), where a player got the end of a segment 12.3 s late. It is still open.
With SIGSTOP for 5 s during a write to a pipe, the player had 65,536 of 455,900 bytes at the deadline. The segment was
reported as played, with the time of its deadline check, so the events do not show the delay.

**Cause.** The deadline is checked only before the write. A pipe's bytes cannot be recalled, so abandoning the write would
leave the player [part of a segment](bug-stalled-output.md).

**Expected failure.** `test_viewer_that_is_suspended_during_a_write_plays_nothing_after_its_deadline`. It runs in real time,
and is therefore not strict.
