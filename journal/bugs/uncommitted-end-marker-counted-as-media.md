# An end marker without a commit was reported as 1 s of media

Found by the `hostile` search, in seeds 9920151, 9920354 and 9920393, and also in 0.4.0. Viewers reported 40 s as skipped where 39 s were missing.

**Cause.** In all three, fewer than three seeders were live until the end of the input. The publisher waited for its standby, so it marked the end with a segment of 0 bytes, which was announced and never committed.
Only a commit has a duration, so viewers estimated a whole segment. The checker was right.

**Fix.** The remaining seeders serve that segment's only part, and its signed manifest states 0 bytes. The viewer then reports nothing for it. The `deadline` violations of the three seeds fell from 25, 8 and 89 to 0 (simulated).

**Not chosen.** The publisher could withhold the marker until it has three seeders. That changes when a stream ends and what a standby sees, and a seeder can still fail before the commit.

**Limit.** A viewer that gets only the announcement still estimates a segment, with `is_estimate`, as for a short last segment.

**Test.** `PlayoutTest.EndMarkerWithoutACommitIsNoSkip`.
