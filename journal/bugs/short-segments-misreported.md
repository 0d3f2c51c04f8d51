# Skip reports overstated short segments

Found by an independent test of the core (`skip_of_last_segment_is_overstated`, and one random split).

**The last segment.** After a pause of all seeders across the end of the input, a viewer reported 1,000 ms for 320 ms. It learned of the
overdue segment when the seeders returned, and estimated its duration at once; the end marker came 0.5 s later. The report of the newest
segment now waits for a record until 700 ms after the viewer learned of it, which is within the promised second.
A viewer that learned of the segment before such an outage must still estimate, because its report is due before any record can arrive.
The script still fails now and then (2 of 12 runs). The segment is published 0.5 s after the seeders' return, and in those runs its commit
had not reached the viewer 0.15 s later. A wait of 850 ms failed 6 of 24 runs, and was not kept.

Reporting 1 ms for the newest segment, and leaving the rest to a later report, was not kept either. It understates every whole segment that
is overdue, which failed `OverdueSegmentWithoutACommitIsReportedInTime` and `SkipReportTest.NeverPlaysMediaThatItReported`. No estimate can be right:
until the commit, a viewer has the same records of a segment of 320 ms and one of 1 s. `KnownIssueLastSegmentWithALateCommitIsOverstated` shows it.

**A fragment of 1 ms.** A site that restarted in a split began its timeline just before a keyframe. That start was within the tolerance
between timelines, so viewers reported `no_keyframe` for media that they had played. A segment that cannot be played and ends within that
tolerance is now a duplicate. Anything that is really missing is reported before the next segment.

**Test.** `ShortSegmentReportTest`.
