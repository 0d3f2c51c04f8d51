# `load` counts the wait for the first keyframe as skips (open)

Found from a lead of an independent test. With a keyframe interval of 10 s, two of three runs counted 40 of 210 and 20 of 220
segments as skipped, although the viewers skipped none.

**Cause.** `compute_outcome` counts from 5 s after a viewer's join, and the records do not say which segments have a keyframe.

No fix was attempted.

**Expected failure.** `LoadCountTest.KnownIssueWaitForADistantKeyframeCountsAsSkips`.
