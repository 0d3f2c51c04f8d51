# All origins lack a playlist after a publisher's restart

Found by an independent test of the clients (`cdn_origins_fail_together_after_publisher_restart`). They answer 503 for 7
s after they play again, and never list one played segment.

**Cause.** The publisher resumes with segments that lack a keyframe, and these took group numbers. Every origin skips
them, found a hole in the numbers, and started its list again.

**Fix.** A segment between a gap and the next keyframe, which no viewer can play, is signed as part of no group. The
keyframe then starts the next group, after a discontinuity. This uses a combination of flags that was unused.

**Test.** `PublisherRestartTest` in origin_content_test.cpp.
