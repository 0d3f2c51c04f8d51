# Servers confirmed a revocation whose fsync had failed

Found by an independent test of the revocation fixes (`failed_fsync_loses_confirmed_revocation`). A thin volume was full
for 2 s, `revoke` succeeded, and after a remount the files held zeros.

**Cause.** Linux keeps the pages of a failed writeback in its cache, marked clean. The retry found its lines there,
wrote nothing, and its `fsync` succeeded. A restarted process, or another that shares the file, saw no error at all.

**Fix.** Lines of a failed attempt are written again, whatever the file seems to hold. The comparison with the file uses
`O_DIRECT`, except for the part that was durable before, and what it makes a server append is read back. The load still
uses the cache, so a restart recovers such lines. Zeros within a line stop a start unless they have a
[repair marker](zeroed-revocation-block.md). Rewriting the file under a new name was rejected, because it would drop what another process has just confirmed.

**What failed.** The direct read of the unwritten block gave EIO, also after space had returned, so the first version
never wrote again. Such a block now counts as zeros.

**Cost.** A start reads the file twice. Each failed attempt can lengthen the file, so retries are 1 s apart, not 250 ms.
On a file system without direct I/O, only the process that saw the error writes again.

**Test.** `RevocationFileTest.WritesAgainAfterAFailedFsync` and `AcceptsZerosWithinALineOnlyAfterARepair`.
The direct read shows only on a failing block device, which needs root: the script, and its variant
`restart_after_failed_fsync`.
