# After a split at a stream's start, viewers repeated or silently lost media

Found by an independent test of the core under random faults.

**Symptom.** Both sides of a split began one file, each on its own timeline. If the side that remained was over 1 s behind,
every viewer played 1 to 2 s twice. If it was ahead, they dropped 2 s and reported 0.2 to 0.9 s.

**Cause.** A viewer related two timelines by the stream's timestamps only if the ingest times agreed within 1 s. That limit
is right for two encoders, whose timestamps are unrelated, but a file or a late copy exceeds it.

**Fix.** `FeedMatcher` keeps the digests of 30 s of commits. Two timelines that ran at the same time and share a digest at one
position are related by their positions, up to the 12 s that publishers allow a copy.

**What failed.** The first version accepted any common digest, and then trusted the timestamps within 12 s. That also dropped what a
publisher repeats after an immediate restart of all servers. An independent test showed two silent losses: the first 6 s of a clip that
was sent again after a restart of the seeders, and one iteration of a looped clip. The rules of concurrency and of equal positions exclude
them, and the repetition after a restart stays open.

Taking equal timestamps at position 0 as the evidence was rejected untried: every ffmpeg starts at 1.4 s.

The same test found that the other side's copy of a stream of under 2 s passed for the next stream, so its last segment played twice. A matched
timeline is now no next stream (`TwoStreamTest.OtherSidesCopyOfAShortStreamIsNoNextStream`).

A third test, on real processes, found repetitions where both sides had joined running copies 1.5 to 3 s apart, because their positions
differ. Reruns and random simulated splits then showed the other three causes.

| cause | fix |
| --- | --- |
| A match needed equal positions. | Reverted: the first match gave an offset, unless a timeline had repeated a segment. |
| Equal positions of two timelines passed for copies of one segment, which cost a complete one. | Ineffective without that offset. |
| A segment that is published again was so old that the viewer related it by its ingest time, just before its commit. | It waits an eighth of the live delay from the announcement. |
| The viewer's last commit of the lower epoch preceded the other timeline. | Announced segments show concurrency too. |

Of 2,400 simulated splits with lags of up to 9 s, 179 repeated media before these fixes and that of
survivor-of-a-split-shifts-its-positions.md, and 11 after, with the offset. Understated gaps fell from 113 to 87; nearly all of those have sides that joined running copies.

**Why the offset was reverted.** A fourth test, on real processes, killed one publisher after about one iteration of a loop of 5 to 10 s.
34 of 36 viewers matched the other side's next iteration to the previous one, and omitted it without a report.

A repair accepted another position only at an ingest-time lag of up to 3.5 s, and let a match with a smaller lag replace the first.
In 11 looped runs with 44 viewers per build, 5 had a wrong output, against 24 with any offset and 12 with equal positions only. It was
rejected because it still added silent losses: one iteration of a 3 s loop, and 5 s instead of 2 s where the other side led a 5 s loop
by 2 s. Such a side has the commits of a copy that lags by 3 s.

**Open.** Sides that joined running copies over 1 s apart repeat media or understate a gap
(`LaggingTimelineTest.KnownIssueLaggingTimelineWithOtherPositionsRepeatsMedia`, `SplitPlayoutTest.KnownIssueSidesThatJoinedTheFeedAtDifferentPointsRepeatMedia`
and `KnownIssueSegmentWhosePositionHasOtherMediaOnTheOtherSideIsSkipped`). So do a lag of over 12 s, and timelines of which the viewer has seen no common segment
(`LaggingTimelineTest.KnownIssueGapBeforeALeadingTimelineIsUnderstated`, `SplitPlayoutTest.KnownIssueCopyThatPrecedesAllKnownSegmentsIsRepeated`).
A digest of the input's start in every commit would cover both, but a commit has no space left.

**Tests.** `SplitPlayoutTest` (`PlaysTheSecondIterationOfALoopFromTheOtherSide` for the revert), `LaggingTimelineTest.PlaysEachSegmentOnce`,
`PlaysAClipAgainThatBeginsAfterTheLastCommit`, `PlaysEveryIterationOfALoopedClip` and
`TwoStreamTest.PlaysTheSameBytesAgainAsTheNextStream`.

**Not examined.** With `first_index` 0, so that the higher epoch's first four numbers are never announced,
`WaitsForTheCommitOfASegmentThatIsPublishedAgain` reports 4 s as skipped instead of playing them.
