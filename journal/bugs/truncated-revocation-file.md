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

The second version took every incomplete line that a running server had seen for harmless, so a truncated backup passed at
its second restoration (`checkpoint_records_truncation_as_harmless`). The checkpoint now keeps with each line the count at
which it was first seen, and a copy with that line needs as many revocations. A separate list of cut lines would have
refused later backups of the completed file. An unknown incomplete line is harmless if the next line rewrites it.

A truncated file without its checkpoint passed too. A server now creates the checkpoint first, and starts a new file with two
newlines, which version 0.2.0 also reads. Such a file is refused if it ends within a line and has no checkpoint. The cost: so
is an intact backup of the file alone that ends with an interrupted write, and the error says how to accept it.

An independent test of that version found two more bugs:

- A backup to a full volume left a truncated file and an empty checkpoint, which passed
  (`empty_checkpoint_hides_truncated_backup`). A checkpoint now needs a count. A new one holds 0, which costs one sync.
- Another server's intact backup with a rewritten line was refused at its second restoration, because the line had been
  recorded with the current count (`intact_backup_is_refused_at_second_restoration`). A line that is already rewritten when it
  is first read now requires only the revocations up to its rewrite. As at the server that wrote it, a later cut that
  leaves a line of exactly that size passes.

A further independent test found that another server still refused such a backup if the write had stopped within the 194
digits that all lines share (`backup_with_short_interrupted_line_is_refused`). Accepting those would also accept a truncated
file to which one new line was appended, which has the same form. A server now ends its next write with the incomplete line's
repair marker, whichever revocation follows that line. Files that 0.2.0 completed have none, and still need the override.

An independent test of the operator's tools found two faults of that marker:

- A server that was idle after its restart never wrote it, because only the pass that read the file knew the incomplete lines. They
  are now kept until a write (`AcceptsTheFileOfAnotherServerThatWasIdleAfterItsInterruptedWrite`).
- A running server also marked the cut of a restored backup whose revocations it lacked. A second server in that directory then
  recorded the cut as repaired, and the next start accepted 3 of 11 revocations. A server now writes no marker while the file or its
  checkpoint shows revocations that it does not know (`MarksNoRepairOfATruncatedFileWhoseRevocationsItLacks`).

**No fix exists** for a file that version 0.2.0 created and that has no checkpoint. Cut within a line, it has exactly the
bytes that an interrupted write of that version leaves, and those files must open
(`KnownIssueTruncatedFileWithoutACheckpointPassesAsComplete`). The same holds beside a checkpoint that is older than the
cut. Replacing the file atomically, with a count in it, would help only new files, and would let one of two processes that
share it drop the other's confirmed line.

**Test.** `SavedRevocationFileTest` and `RevocationFileTest.RefusesATruncatedFile*`.
