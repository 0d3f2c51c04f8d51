# `publish` exited with 0 after a loss, or did not exit

Found by an independent test of the standby: `pipe_loss_exits_with_success.py`,
`publisher_exits_before_last_commit_arrives.py` and
`publisher_never_exits_without_seeders.py`.

**Symptom.** The status was 0 after 11 of 14 s had been discarded. Without three seeders, the end of a pipe never ended the process.
After an outage of 3 s, it exited although no seeder had the last commit.

**Cause.** Discarded bytes counted only at the next own commit, and the last segment waited for its quorum without a limit. The wait
for confirmations ended after 2 s even with none.

**Fix.** `InputCoverage` tracks input offsets: discarded input is missing until a commit of any publisher matches it, and a
signed gap in a standby's own feed is missing too. `ExitCondition` has a deadline of 30 s from the end of the input, and
until then waits for three confirmations.

A later independent test found that a standby missed a gap before an empty end marker, which matches no input. That counts too
(`SuccessionTest.LossBeforeAnEmptyEndMarkerIsAnErrorOfTheStandbyToo`).

**Cost.** If the seeders return later than that, viewers get no end marker.

**Tests.** `SuccessionTest.LossOfAPipeIsAnErrorEvenIfNoCommitFollows` and `PublisherWithoutSeedersExits30SecondsAfterItsInput`, and
`FiniteInputTest.ExitWaitsThroughAnOutageUntilTheSeedersHaveTheLastCommit`.
