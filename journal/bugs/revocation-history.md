# A long history delayed, blocked or stalled new revocations

Found by an independent test of the operator tools (`old_revocations_delay_new_ones`,
`full_pool_never_applies_confirmed_revocation`, `revocations_stall_seeders`). Revoked viewers played for 25 s, or for
ever at the limit, and each revocation stalled a seeder for 0.4 s.

**Cause.** Two logs that each had a new entry never agreed, so a transfer read the whole history. The limit also applied
to gossip. Each change copied the set of token IDs.

**Fix.** New revocations are pushed, and transfers compare the sums of hash ranges, 128 at a time, which finds any entry
in four round trips. The limit of 100,000 applies to submissions, and gossip takes twice as many. The set grows in
place, in shards that rehash at different times. Only a source that has echoed a cookie gets more than a summary, so a
replayed announcement is no longer amplified. In the first script, revoked viewers now play for at most 1.6 s (one run,
real processes on one machine).

**What failed.** One header for all kinds did not fit beside 128 token IDs.

**Cost.** An idle seeder sends four messages of 46 bytes per second, not two of 23. A long list may take two fifths of
the cap, not one.

**Test.** `RevocationTest.SpreadsConcurrentRevocationsWithinFiveSecondsInAFullPool`,
`ExtendsTheTokenSetWithoutCopyingIt` and `KeepsAnswersToReplaysWithinTheAmplificationLimit`.
