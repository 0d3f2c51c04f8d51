# After a restart of all servers, a file or a later feed was played again

Found by trying variants of the takeover fixes on real processes.

**Symptom.** The publisher and all seeders were killed and restarted. Viewers played the first 6 s of the file twice.

**Cause.** Only the viewers still had a commit, and they sent it only to seeders that knew a lower epoch, not to those with none.

**Fix.** A viewer whose commits are overdue answers such a seeder's Welcome with a Reminder too. That costs one datagram for each Welcome.

**What remains.** A publisher that starts within about 2 s of the failure, or before any viewer has reconnected, precedes the
Reminder. Waiting for it would delay the start of every stream.

**Tests.** `SuccessionTest.ViewersTellARestartedPoolWhereTheStreamHasStopped` and `KnownIssueImmediateRestartOfAllServersRepeatsAFile`.
