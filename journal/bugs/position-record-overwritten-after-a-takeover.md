# A takeover could overwrite a recent record of the position file

Found by reading. After a power loss, the recorder would continue from an older record, and report recorded media as skipped.

**Cause.** A record's index was its segment number modulo 128, and the numbers jump at a takeover.

**Fix.** A record replaces the one for the same size of the recording, or else an obsolete one, or else the oldest.

**Test.** `RecordingFileTest.KeepsRecentPositionsAcrossAJumpInSegmentNumbers`.
It has not been run without the fix.
