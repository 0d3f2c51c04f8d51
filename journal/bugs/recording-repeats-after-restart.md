# A restarted recorder appended segments again

Found by an independent test of the outputs (`restarted_watch_records_segments_twice`). After a restart with a longer
live delay, the recording had up to four segments twice.

**Cause.** The new process knew nothing of the recording but its size, and started where any new viewer would.

**Fix.** A position file beside the recording holds the timeline and position of its end, and a hash of its last 64 KiB,
which ties the two files together. Media before that position is not written, whatever number a takeover has given it.
The record is also written before each segment, so the next run removes a segment that a crash cut off. Two other
designs were rejected unbuilt: searching the file for the new bytes takes a clip that is published again for a
duplicate, and an extended attribute does not exist on FAT or NFSv3.

**Cost.** A hidden file, and two hashes of 64 KiB for each segment. A recording of an earlier release has no position
until its first new segment.

**Test.** `FileOutputTest.KnowsWhereARecordingEndsUnlessItWasReplaced`,
`RecordingFileDeathTest.RemovesTheSegmentThatACrashCutOff`.
