# A short pipe was taken for a copy of the stream

Found by a simulated sweep of feed durations after a restart of all servers.

**Symptom.** A pipe from another encoder that ended at the newest commit's timestamp was not published, and exited with 0.

**Cause.** A segment could differ from a commit only once another segment followed it.

**Fix.** The last segment of an input that has ended is compared too.

**Test.** `SuccessionTest.FeedThatWaitsForItsComparisonWithARestartedPoolLosesNothing`, with 6 s.
