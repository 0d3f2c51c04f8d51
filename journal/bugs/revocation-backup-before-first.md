# A backup before the first revocation stopped the seeders

Found by an independent test (`backup_before_first_revocation_stops_seeders`). The documented command left an empty file, with which no seeder confirmed or started.

**Cause.** A server created the file only for its first revocation, so `sqlite3` created it. An empty file cannot be told from a truncated one.

**Fix.** A server creates the file at its start, and the documented commands open it with `mode=rw`, which creates nothing.

**Cost.** Every server writes 12 kB to its state directory, and warns if it cannot.

**Test.** `CreatesALoadableFileAtItsStart`, and `tests/e2e/test_revocation_backup.py`.
