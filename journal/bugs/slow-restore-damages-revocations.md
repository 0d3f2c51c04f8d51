# A slow restore under a running server kept it from starting again

Found by an independent test of the operator's tools (`restore_under_running_server_damages_revocations`). After `ssh
HOST cat BACKUP > FILE`, the next start refused the file as damaged. The fix for damaged files had caused this.

**Cause.** The server appended its lines to the truncated file, and the copy then overwrote their beginning, which left
the end of one line. The server wrote that line again, but the remainder still counted as damage.

**Fix.** An invalid line is harmless if it ends with the signature of a revocation that the file has whole.

**Test.** `RevocationFileTest.AcceptsTheEndOfALineOnlyIfTheFileHasAllOfIt`.
