# A recording kept the part of its first segment that a crash cut off

Found by an independent reading of the fixed outputs. A restarted `watch` removed any other incomplete segment.

**Cause.** The position file identifies a recording by the bytes before its last whole segment's end. There are none
during the first write, so that record was ignored.

**Fix.** During the first write, the first 4,096 bytes of the segment identify the recording.

**Test.** `RecordingFileDeathTest.RemovesAFirstSegmentThatACrashCutOff` and
`KeepsARecordingThatReplacedACutOffFirstSegment`.
