# After a split at a stream's start, viewers repeated or silently lost media

Found by an independent test of the core under random faults.

**Symptom.** Both sides of a split began one file, each on its own timeline. If the side that remained was over 1 s behind,
every viewer played 1 to 2 s twice. If it was ahead, they dropped 2 s and reported 0.2 to 0.9 s.

**Cause.** A viewer related two timelines by the stream's timestamps only if the ingest times agreed within 1 s. That limit
is right for two encoders, whose timestamps are unrelated, but a file or a late copy exceeds it.

**Fix.** `FeedMatcher` keeps the digests of 30 s of commits. Once two timelines share one, the limit is the 12 s that publishers
allow a copy. A stream that follows an end is never matched with its predecessor. Both scripts pass on real processes.
A running viewer now also drops what a publisher repeats after an immediate restart of all servers, which had two expected failures.

Taking equal timestamps at position 0 as the evidence was rejected untried: every ffmpeg starts at 1.4 s.

**Open.** A lag of over 12 s, and timelines of which the viewer has seen no common segment
(`LaggingTimelineTest.KnownIssueGapBeforeALeadingTimelineIsUnderstated`). A digest of the input's start in every commit would cover both, but a commit has no space left.

**Tests.** `LaggingTimelineTest.PlaysEachSegmentOnce`, `SuccessionTest.ViewerDropsWhatAnImmediateRestartOfAllServersRepeats` and
`TwoStreamTest.PlaysTheSameBytesAgainAsTheNextStream`.
