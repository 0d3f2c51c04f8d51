# The backup command replaced a good backup with a damaged file

Found by a tester of the new backup command (`backup_replaces_good_backup_with_damaged_file`). After the revocation file was truncated, the next periodic
backup succeeded and replaced the only good copy.

**Cause.** `.backup` copies pages without a check, and SQLite takes an empty file for a new database.

**Fix.** The documented command checks the copy's integrity and its table before it renames it.

**Test.** `test_damaged_file_does_not_replace_the_backup`, with an empty file and a zeroed page.
