# The documented restore damaged the revocation file

Found by an independent test (`restore_during_revocations_damages_the_file`). Copying a backup over the file while revocations arrived damaged it within 2 to 22 copies.

**Cause.** `cp` takes no SQLite lock. A review also found that a process could delete the journal of a file which another had just created.

**Fix.** The documented command inserts the backup's rows in one transaction. Creating the file takes a lock of the directory.

I first meant to document `.restore`. With a mistyped backup name, it exits with 0 and empties the file. It also removes newer revocations until the server rewrites them, so a kill in that moment loses confirmed ones. An insertion can do neither. The backup is written under another name first, so that a kill leaves the previous one.

**Cost.** None.

**Test.** `tests/e2e/test_revocation_backup.py`, which reads the commands from the page.
