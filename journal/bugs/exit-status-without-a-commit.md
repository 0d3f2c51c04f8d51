# A primary without a commit exited with 0 although the stream lacked its input

Found by an independent test of the stream's failures. The active primary was cut off before its first commit, and stepped down when it
returned. If the standby's pipe began 3 s later, viewers got 8 of 12 s. If the seeders were then cut off until after the end, nothing was
published. The primary exited with 0 in both cases, and so did a standby during an outage of the pool that covered the whole input.

**Cause.** `InputCoverage` counted from the first commit that was located in the input. Without one, the segments that the publisher had
opened were neither missing nor unconfirmed.

**Fix.** A primary that opens a segment on a new timeline counts its input from there. What precedes its first match is an error only if
that match's position puts the start of the timeline, or a signed gap, after that segment. The accounting is repeated when earlier commits arrive.
Any publisher on standby fails if it has matched no commit, and none has followed the start of its input. For a file, that is status 1, not 3.

**Results.** Of 18,048 simulated early takeovers, 1,928 had ended with status 0 and an incomplete stream, and 1,687 of those now fail. In 239 of the
others the publisher was never displaced, and counts from its first match as documented; the last two are under Open. On real processes, a
primary that was paused within its first segment exits with 1 in 3 of 3 runs with a late standby (0 before), and with 0 in 3 of 3 with a complete one.

**Cost.** In 395 runs, the publisher now fails although the stream has all of its input. It was cut off until its exit and had no commit, or its
pipe had at most 1 s and matched no segment. A displaced primary can exit 2 s later, because it waits for the earlier commits.

**What failed.** Counting everything from the first `record_resume_point` failed 16 of 24 complete streams, whose first commits the
primary had not received. Applying the fix to `--standby` too failed standbys with a later feed that began together with their primary.

**Tests.** In `PublisherReturnTest`: `PrimaryWithoutACommitFails*`, `PrimaryThatHasSteppedDownFailsIfNothingIsPublished`,
`StandbyFailsIfNothingIsPublished` and `PipeThatIsFirstReadAfterTheEndOfItsStreamIsNoError`. Also
`test_standby_exits_with_a_restartable_error_if_nothing_of_its_file_is_published`.

**Open.** Status 0 remains in three cases, each with an expected failure in `PublisherReturnTest`. All are from the simulator, and precede the fix.

- The gap's commit has left the pool (`KnownIssuePrimaryWithoutACommitMissesAGapOver30SecondsBeforeItsReturn`).
- A file's only commit has reached no seeder, and a live feed has begun and ended another timeline (`KnownIssueFileWhoseOnlyCommitReachedNoSeederMissesAGap`).
- A file's publisher returns during the next stream, and the ended stream's length includes its gap (`KnownIssueFileThatReturnsAfterTheNextStreamMissesAGap`).

No fix was tried for the last two.
