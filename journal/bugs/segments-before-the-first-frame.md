# Segments before the first frame had no duration

Found by an independent test (`restart_in_still_picture_understates_gap`).

**Symptom.** A publisher that was restarted during a still picture signed 2 s of audio as segments of 1 ms. A viewer that missed them lacked 1,813 to 2,240 ms, and reported a gap of at most 1,245 ms.

**Cause.** `SegmentWriter` measured a segment by its last frame, and the audio sets the boundaries only after 2 s without video. The first segment with a frame then got all of the time before it.

**Fix.** Before the first frame, a segment ends where the timestamps of the other streams have got to, and has that end timestamp. A gap in that time is not counted again.

**Limit.** If the first picture follows within 500 ms, the timeline still begins there, because that is the usual skew of a multiplex.

**Test.** `VideoPauseTest.SegmentsBeforeTheFirstFrameHaveTheDurationOfTheirAudio`.
