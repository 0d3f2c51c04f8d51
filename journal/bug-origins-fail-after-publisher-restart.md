# All origins lack a playlist after a publisher's restart

Found by an independent test of the clients (`cdn_origins_fail_together_after_publisher_restart`). They answer 503 for 7
s after they play again, and never list one played segment.

**Cause.** By reading, the publisher resumes with a segment that lacks a keyframe and takes a group number. Every origin
skips it, and starts its list again.

**Fix.** None has been tried. The bug is open.

**Test.** `OriginContentTest.KnownIssueNoOriginHasAPlaylistAfterACommonSkip` shows the origins' half.
