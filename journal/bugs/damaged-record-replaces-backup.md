# A damaged record replaced the intact backup

Found by an independent test (`operator_damaged_record_replaces_backup`): with one flipped bit in a record, the documented backup succeeded, and no server could load either file.

**Cause.** [The first fix](backup-of-a-damaged-file.md) checked only SQLite's structure. A server also checks the signatures. The restore command had the same fault, and would copy a damaged row into a running server's file.

**Fix.** Both commands run `braidcast check-revocations`, which calls the code of a starting server. No command of `sqlite3` can do that: it has neither Ed25519 nor SHA-256, and a comparison with the earlier backup misses damage in newer rows.

**Cost.** The commands need the executable and the seeder key.

**Test.** `test_damaged_file_does_not_replace_the_backup_and_damaged_backup_is_not_restored` flips a bit in each field of a record.
