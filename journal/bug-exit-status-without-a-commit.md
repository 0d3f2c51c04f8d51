# A primary without a commit exits with 0 although the stream lacks its input (open)

Found by an independent test of the stream's failures. The active primary is cut off before its first commit, and steps down when it
returns. If the standby's pipe began 3 s later, viewers get 8 of 12 s. If the seeders are then cut off until after the end, nothing is
published. The primary exits with 0 in both cases, and so does a standby during an outage of the pool that covers the whole input.

**Cause.** `InputCoverage` counts from the first commit that is located in the input. Without one, the segments that the publisher had
opened are neither missing nor unconfirmed.

**Failed attempt.** Counting from the first `record_resume_point` instead. In 60 simulated takeovers with one encoder (the primary cut off
at 0.3 to 0.9 s, the standby started at -2 to 3 s), the primary then failed in 30 of the 36 whose stream was shorter than 12 s, but also
in 16 of the 24 whose viewer played everything; before, in none of either. It also broke `SuccessionTest.SimultaneousFirstEpochsPlayEachFrameOnce`
and `PublisherThatMissesAllCommitsOfItsFileRepeatsNothing`. A fix must tell a start that the stream lacks from one whose commits the
publisher has not received or cannot match.

Expected failure: `PublisherReturnTest.KnownIssueMissingStartIsNoErrorAfterAnEpochWithoutACommit`, for the late standby.
