# The recorder's own `fsync` cost segments

Found by an independent test of the fixed outputs (`slow_fsync_costs_recorded_segments`). It skipped 24 of 30 on a FUSE
file system whose `fsync` takes 5 s. The fix for ignored writeback errors had caused this.

**Cause.** FUSE locks the inode during `fsync`, so appends waited.

**Fix.** The periodic call is `sync_file_range`, which reports writeback errors without that lock. Only the end uses
`fsync`.

**Cost.** A FUSE file system's late error shows only at the end.

**Test.** `RecordingFileDeathTest.CallsNoFsyncBeforeTheEnd`.
