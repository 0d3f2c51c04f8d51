# Revocations were confirmed into a damaged file

Found by an independent test (`damaged_revocation_file_still_confirms`). With one zeroed page in each file, two seeders confirmed a revocation and logged nothing. Neither could start again.

**Cause.** A running server read only the index of hashes. The integrity check and the signatures were checked only at the start.

**Fix.** The last step before each confirmation is the check of a starting server, on a new connection. Rows that equal a verified revocation need no second signature check.

Checking only after a foreign change, as the file's change time shows it, would be cheaper. It misses a `cp` or a fault that coincides with the server's own write, which is just the case that damaged the file.

A full disk, a missing table and a later schema now each get their own advice in the log.

**Cost.** With 2,000,000 tokens in the file, one more `revoke` takes 0.12 to 0.32 s instead of 0.07 to 0.17 s. Revoking those 2,000,000 takes 4.3 to 5.2 s, and took 4.5 to 5.4 s (two real seeders on one busy machine, three alternating runs). Damage on the disk beneath an intact page cache stays invisible until the cache drops that page.

**Test.** `ConfirmsOnlyIntoAFileThatItCanLoad`.

**CPU time.** With a file of 21.7 MB, a seeder took 69, 76 and 103 ms of CPU time for each `revoke`, against 10 to 13 ms with 0.4.0 (three alternating runs of ten commands, on a busy machine). A submission and its relayed copy often caused two checks.
The storage thread now waits 10 ms before a pass, which gave 50, 54 and 70 ms. That is one check, and delays each confirmation by as long as the wait. Skipping the second check by the file's change time was rejected for the reason above.
The profile is flat: 39% kernel, mostly reads, 27% SQLite, and the rest decoding and comparing. A page cache that holds the whole file gained nothing in the `sqlite3` shell: 90 ms against 81 ms for one check.
Merely reading the file takes 6 ms. Approaching that needs checksums of all pages, and a VFS that tells SQLite's own writes from foreign ones, which was not built. Submissions that arrive during a check share the next one, so the cost is bounded by one thread.
