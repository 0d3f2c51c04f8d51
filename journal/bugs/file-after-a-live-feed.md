# A file repeated what a live feed of the same bytes had published

Recorded as a limit, and shown on real processes by an independent test (`file_after_live_feed_repeats_media`): 9 or 10 segments repeated.

**Cause.** A file was compared only with the commits of files. The search of a file for a live segment had been removed, because it was slow on large files and ambiguous on loops.

**Fix.** The offsets of a live stream's first run count from its first byte, so they are the file's if the feed was sent from the start of that file. One seek and one digest decide, as for a file's run. The gap stays unknown, because
the feed may have been a later iteration of a loop.

**Not fixed.** A live stream that joined the feed later, or has had a gap, is at an unknown offset. Finding it needs a bisection by timestamps, with a fallback for files whose timestamps jump. That was not tried.

**Tests.** `SuccessionTest.FileContinuesALiveFeedThatBeganWithItsFirstByte` and `KnownIssueFileRepeatsALiveFeedThatWasJoinedLater`.
