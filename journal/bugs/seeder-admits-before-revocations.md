# A seeder with an empty disk served revoked tokens

Found by an independent test of the operator tools (`empty_seeder_serves_revoked_token`). A revoked token played for 10
s from a new seeder.

**Cause.** Admission depended only on the media.

**Fix.** A seeder first asks every server that it knows, with a cookie that makes old answers invalid, and reads those
that differ. It repeats that after 4 s without contact. A summary proves nothing, so the wait for a transfer is extended
only by signed revocations that arrive: a false low summary does not end it, and a false high one costs 5 s.

**What failed.** New members were at first asked only on the 100 ms timer. Ten simulated restarts of a busy pool then
skipped 3 segments, and none once they were asked at once.

**Cost.** A start waits 0.4 s for a silent server, and 1.5 s if no publisher or no member answers.

**Test.** `RevocationTest.EmptySeedersAreCurrentOnlyWithTheRevocationsOfTheOnlyDisk`,
`FalseSummaryNeitherEndsNorBlocksTheCatchUp` and `CatchesUpAgainAfterAPause`.
