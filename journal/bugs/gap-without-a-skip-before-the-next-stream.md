# The next stream's media before its first keyframe was a gap without a skip

Found by an independent test on real processes (`core4_next_stream_between_keyframes_has_gap_without_skip`), and also in 0.4.0. A running viewer reported a gap of 1,640 ms and no skip.

**Cause.** No viewer reported what precedes a stream's first keyframe, but the gap after an earlier stream counts it.

**Fix.** A viewer that has played before reports that media as `no_keyframe`, unless it lasts at most 80 ms, as tables do. That limit first applied to each segment, which hid all segments of 80 ms, and now applies to their sum. A viewer's first stream still begins at its first keyframe, without any report.
Removing the media from the gap instead would claim that two segments are adjacent although published bytes lie between them.

**Test.** `SuccessionTest.SkipsAddUpToTheGapBeforeTheFirstKeyframeOfTheNextStream`.
