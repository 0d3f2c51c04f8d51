# A power loss took up to 25 s of a recording that was "flushed every second"

Found by reading, while trying to end the known loss of the last second. The [fix for FUSE](fsync-blocks-recording.md) had replaced `fsync` with `sync_file_range` on all file systems. That call saves
data, but neither the file's size nor its directory entry, so appended data was not reachable after a power loss.

**Measurement.** Three real recorders wrote to loop devices. A copy of the image, taken 0.3 s after a `played` event, is the disk after a power loss. These are the played segments of 1 s that five such copies lacked:

| file system | before | after |
| --- | --- | --- |
| ext4 | 4, 3, 3, 3, 3 | 0 |
| XFS | 5, 10, 15, 20, 25: the whole recording | 0 |
| Btrfs | 6, 11, 16, 21, 1 | 0 |

**Fix.** The recorder's second thread calls `fsync` after each change, instead of `sync_file_range` once a second. It still calls `sync_file_range` first, so that `fsync` has little to do under any lock. On FUSE, where `fsync`
blocks appends, it calls only that. The position file also reserves its space at once: by reading, a full disk could refuse the record after a write, and a restart would then have removed a played segment. That case has no test.

**What remains.** `played` does not wait for the flush. On a disk that stalls for longer than the time until a segment's deadline, the event is either late or ahead of the disk, and holding it would also hold the later `skipped` events.

**Tests.** `RecordingFileDeathTest.CallsFsyncAfterASegment`. `CallsNoFsyncBeforeTheEnd` now applies to the setting for FUSE; the choice of that setting by the file system's type has no test.
