# A viewer that resumed at one sender lost its priority there

Found by running `CpuOverloadTest.AllViewersResumeAtTheLiveEdgeAfterALongPause` on other seeds. With 2 of seeds 1 to 36, one of 840
viewers skipped the segment that was ingested as a 5 s pause of the pool ended.

**Cause.** In the pause, the traced viewer had moved all shares to one sender, and it requested nearly its whole backlog there. Its grant then fell
back to a quarter, of which the seeder lets a viewer save 4 s. Jobs beyond that wait for all other viewers, which took over 2 s.

**Fix.** A seeder whose CPU is the scarcer resource lets it save 8 s, which is two segments. None of the 36 seeds fails.

**What failed.** Ignoring the budget of messages changed nothing. With 8 s at any seeder,
`ServerOverloadTest.CommittedTrafficPassesExcessTrafficWithEarlierDeadlines` failed: where bytes are scarce, one viewer's excess is a large share.

**Cost.** At such a seeder, a greedy viewer takes twice as many bytes before it loses its priority.

**Test.** `CpuOverloadTest.ViewerThatResumesAtOneSenderKeepsItsPriority`.
