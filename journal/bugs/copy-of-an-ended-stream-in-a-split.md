# After a split, viewers took the other side's copy for the next stream

Found by an independent test of the core (`split_at_stream_start_repeats_its_end.py`). Two sites split before a stream's
first commit, and the next stream followed at once. Viewers reported the stream that they had played as skipped, or
played its last segment twice. Version 0.2.0 did not have this bug.

**Cause.** Each site had the first stream on its own timeline. The next stream's commits named an end, and the viewer
applied that evidence to the other site's timeline.

**Fix.** A commit's history counts only for its own timeline. A test of the same mistake found a second case: a timeline
of which the viewer learns only the end was reported whole. It now counts as a copy if it is too long to have followed
the viewer's own stream.

**Test.** `TwoStreamTest.OtherSideOfASplitIsNotRepeatedWhenTheNextStreamFollowsAtOnce` and
`EndedTimelineThatIsLongerThanTheTimeBetweenTheStreamsIsACopy`.
