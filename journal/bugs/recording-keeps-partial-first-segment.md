# A recording kept the part of its first segment that a crash cut off

Found by an independent test of the clients (`crash_in_first_segment_stays_in_recording`). The part of a later
segment stayed too if the restarted `watch` got no further one.

**Cause.** The position file identifies a recording by the bytes before its last whole segment's end. There are none
during the first write, so that record was ignored.

**Fix.** During the first write, the first 4,096 bytes of the segment identify the recording. The part is also
removed when the recording is closed.

**Test.** `RecordingFileDeathTest.RemovesAFirstSegmentThatACrashCutOff`, `RemovesACutOffSegmentAlthoughNoneFollows` and
`KeepsARecordingThatReplacedACutOffFirstSegment`.
