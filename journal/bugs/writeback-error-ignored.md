# A recording was lost with exit status 0

Found by an independent test of the outputs (`close_error_of_recording_ignored`). A file system that reports errors only
at `fsync` or `close`, as NFS does, kept a fifth of the recording.

**Cause.** Only the result of `write` was checked.

**Fix.** A thread synchronizes the file every second, and its error fails the next write. The end of the output
synchronizes the file and its directory, and checks `close`. `played` does not wait for the disk, because every slow
`fsync` would then be a skip.

**Cost.** One thread. The last second or two before a writeback error are reported as played; the exit status is 1.

**Test.** `RecordingFileDeathTest.ReportsAFailedWriteback`.
