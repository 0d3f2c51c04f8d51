# A truncated revocation file passed as complete

Found by an independent test of the revocation files. If the file's end was cut off or zeroed, a server started with a
warning about an interrupted write, and without the confirmed revocations of those lines.

**Cause.** An append-only file that lost its end has the same bytes as one whose last write never finished.

**Fix.** After each sync, a checkpoint file records the count of revocations and the file's size. A file with fewer is
refused if its end is incomplete, or if it has an incomplete line and is no shorter. Any other is an earlier copy, which
must keep working for the restoration of backups; a file that is cut between two lines is such a copy. The checkpoint is
not synced, since an earlier one only detects less. A file of version 0.2.0 gets its checkpoint at the first start.

**Test.** `SavedRevocationFileTest`.
