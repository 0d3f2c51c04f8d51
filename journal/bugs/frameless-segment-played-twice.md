# Viewers played a segment without a frame twice

Found by an independent test on real processes, with RTP and SRT. Both feeds stalled for 3 s within the first frame after a video pause.
The primary published the 1 to 5 kB that it held as a segment of 1 ms, and the standby took over and published them at the same position.
The primary took over again when the input resumed, and published them 1 ms later. Viewers played both positions, without a report.

**Cause.** `CommitLocator` matched a segment under 5 ms only if it continued the commit with the next lower number. The standby's commit
continued the one before that. Without a location, `find_next_cut` selected the first cut within 10 ms, which was that segment's start.

**Fix.** Such a commit is also compared with the cut at exactly its position, by the anchor's offset. A wider search would match the
same tables or filler elsewhere. The takeovers remain, and cost no media.

Ten runs had 34 repeats before the fix and none after it. They had 35 before
[the fix of split positions](remainder-of-a-last-frame-dropped.md), which moves only the segments after a split.

**Tests.** `CommitLocatorTest.FramelessSegmentThatTwoEpochsHavePublishedIsNotRepeated` and
`FramelessSegmentDoesNotMatchTheSameBytesAtAnotherPosition`.
