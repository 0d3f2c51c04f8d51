# A truncated revocation file passed as complete

Found by an independent test of the revocation files. If the file's end was cut off or zeroed, a server started with a
warning about an interrupted write, and without the confirmed revocations of those lines.

**Cause.** An append-only file that lost its end has the same bytes as one whose last write never finished.

**Fix.** After each sync, a checkpoint file records the count of revocations and the sizes of the incomplete lines. A
file with fewer revocations is refused if it has any other incomplete line. Otherwise it is an earlier copy, which must
keep working for the restoration of backups; a file that is cut between two lines is such a copy. The checkpoint is not
synced, since an earlier one only detects less. A file of version 0.2.0 gets its checkpoint at the first start, and a
truncation before that cannot be detected.

The first version judged by the file's size and by whether its last line was incomplete. It refused a backup that ended
with an interrupted write (`valid_revocation_backup_is_refused`), and accepted a truncated file once a server had
appended to it (`running_server_hides_truncated_backup`).

**Still open.** The checkpoint counts revocations, and does not name them. A running server that completes a truncated
backup, or has more revocations than its checkpoint, records the cut line as harmless
(`checkpoint_records_truncation_as_harmless`). A start then accepts that backup, at most with a warning
(`KnownIssueTruncatedBackupPassesAtItsSecondRestoration`). Keeping such lines in a second list has not been tried.

**Test.** `SavedRevocationFileTest`.
