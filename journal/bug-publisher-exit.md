# `publish` exited with 0 after a loss, or did not exit

Found by an independent test of the standby: `pipe_loss_exits_with_success.py` and
`publisher_never_exits_without_seeders.py`.

**Symptom.** The status was 0 after 11 of 14 s had been discarded. Without three seeders, the end of a pipe never ended the process.

**Cause.** Discarded bytes counted only at the next own commit, and the last segment waited for its quorum without a limit.

**Fix.** `InputCoverage` tracks input offsets: discarded input is missing until a commit of any publisher matches it, and a
signed gap in a standby's own feed is missing too. `ExitCondition` has a deadline of 30 s from the end of the input.

**Cost.** If the seeders return later than that, viewers get no end marker.

**Tests.** `SuccessionTest.LossOfAPipeIsAnErrorEvenIfNoCommitFollows` and `PublisherWithoutSeedersExits30SecondsAfterItsInput`.
