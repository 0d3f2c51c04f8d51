# `load` counted the wait for the first keyframe as skips

Found from a lead of an independent test. With a keyframe interval of 10 s, three of four runs on real processes failed, with 12 to 24
of about 110 segments counted as skipped, although the viewers skipped none. The simulator's count had the same mistake.

**Cause.** `compute_outcome` counted from 5 s after a viewer's join, and the records did not say which unplayed segments have a keyframe.

**Fix.** `load` records the commits that a viewer receives before its first play. The wait does not count if they show that none of
its segments has a keyframe. If the viewer misses a keyframe or reports a skip, or a commit is unknown, all of the wait counts as before.
Four runs beside the above counted no skip.

**Cost.** A viewer that misses a keyframe within its first 5 s may wait for the next one, which shows only in `startup_ms`.

**Tests.** `KeyframeWaitTest`, which replaces an expected failure whose records had a keyframe in every segment, and
`RecorderTest.RecordsTheCommitsOfAViewerThatHasNotPlayedInALoadRun`.
