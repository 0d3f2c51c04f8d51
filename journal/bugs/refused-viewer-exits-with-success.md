# `watch` exited with 0 and an empty recording after a full pool had refused it

Found by a review of [an earlier fix](waiting-viewer-misses-the-end.md), and reproduced with 12 viewers on a pool for about 6.

**Cause.** The status depended only on the output's errors.

**Fix.** If the stream ends before `watch` has played any of it, for whatever reason, the status is 1, and the error names a refusal.
A restarted recorder whose file has part of that stream still exits with 0. The library still ends with `BRAIDCAST_EVENT_END`.

**Test.** `test_viewer_that_is_refused_for_the_whole_stream_fails`.
