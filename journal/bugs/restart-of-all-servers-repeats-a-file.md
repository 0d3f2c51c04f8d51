# After a restart of all servers, a file or a later feed was played again

Found by trying variants of the takeover fixes on real processes.

**Symptom.** The publisher and all seeders were killed and restarted. Viewers played the first 6 s of the file twice.

**Cause.** Only the viewers still had a commit, and they sent it only to seeders that knew a lower epoch, not to those with none.

**Fix.** A viewer whose commits are overdue answers such a seeder's Welcome with a Reminder too. That costs one datagram for each Welcome.

A publisher that started within about 2 s of the failure still preceded the Reminder. One on a file now waits up to 3 s
for it, if it has a saved epoch and the seeders know none.

**Cost.** With used keys and a new pool that no viewer waits for, a file starts 2.7 s later.

**What remains.** A publisher without a saved epoch does not wait. A wait for every file passed the expected failure below, but such a
publisher cannot tell a restarted pool from a new one: every first stream then began after 3.05 s instead of 0.35 s (simulated),
and ten other tests failed. It was reverted. Nor does a publisher wait
on a live feed, which would lose media or add delay. A viewer that is cut off for those 3 s comes too late. Saving each commit
on disk was rejected untried: a file that is started again for a new audience would begin in its middle.

**Tests.** `SuccessionTest.ViewersTellARestartedPoolWhereTheStreamHasStopped`, `ImmediateRestartOfAllServersContinuesAFile` and
`KnownIssueImmediateRestartOfAllServersWithoutStateRepeatsAFile`.
