# After a power loss, the recorder reported recorded media as skipped

Found by an independent test of the operator's tools (`recorder_misreports_gap_after_power_loss`). A gap of 9 s was reported as 34 s.

**Cause.** The recording was written back every second, and its position file never.

**Fix.** The position file is written back before the recording. A file system commits the recording's size seconds later, so a single record
would then describe more than survives. The file is now a ring of 128 records, and the last that matches the recording counts.

**Cost.** A second writeback each second, and 32 KiB.

**Tests.** `RecordingFileTest.ContinuesAfterTheLastWholeSegmentThatAPowerLossLeft` shows the ring. Only the script, which needs a loop device, shows the writeback.
