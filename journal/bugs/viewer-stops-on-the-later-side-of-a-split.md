# A viewer stopped playing on the side of a split with the later copy

Found by an independent test of the fixes for splits, on real processes.

**Symptom.** With the higher epoch 3 to 8 s behind, 14 of 24 viewers skipped 6 to 65 s of 70, and reported 1 s too much. A split within the
stream had this fault before. One at its start had it since viewers relate the two timelines (split-at-the-start-repeats-media.md).

**Cause.** A viewer that had moved to the higher epoch still heard of the lower one's segments. It reported each at its deadline, and then
discarded the playable copy as reported. The excess came from a segment that was reported by an estimate: across timelines, a negative gap
counted as 0, so its copy was played or reported again.

**Fix.** `Playout::add_edge` ignores a new segment of a lower epoch that is over 500 ms ahead of where the newest epoch can be, until the
deadline of that epoch's newest segment. Matched timelines keep negative gaps, as one timeline does.

**Limit.** The viewer still skips and reports the segments of which it had heard before it could relate the sides, 1 to 5 s. One that
moved a second time, back to the earlier copy, skipped 6 to 9 s at a lag of 5 s, and its reports then wait for the later copy's deadlines
(`SplitPlayoutTest.KnownIssueReturnToTheEarlierCopyIsReportedLate`).

**Tests.** `SplitPlayoutTest.PlaysTheLaterCopyWhileTheLowerEpochAnnouncesItsSegments`, `PlaysTheLaterCopyOnItsOwnTimeline`,
`ReportsTheLowerEpochsSegmentsOnceTheLaterCopyStops` and `DoesNotPlayTheCopyOfAReportedSegment`.
