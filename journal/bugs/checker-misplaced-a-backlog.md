# The checker reported repeats on loops that had none

Found by the searches, and blamed on the checker from the logs alone ([unknown-lag.md](../unknown-lag.md)). Seed 3000700 of `continuity` is another case.

**Cause.** The checker took a segment of a loop for the latest occurrence that its publisher had received. A publisher that stepped down while it published older input had taken an earlier one.

**Fix.** The testbed gives each chunk an arrival time, and the commit returns that of its first byte. Occurrences that arrived later are ruled out. That is no claim about continuity, which the run, the offset and the position make.

**Result.** Seed 3000700 has no violation. The repeat of seed 3000455 of `copies` remains, and is real: both publishers restarted within one iteration.

**A second cause.** The simulated feed gave a process that starts in filler or a still picture a timestamp, which the segmenter cannot have. Its first commit then passed for regular, and a successor signed a false bound
(seed 3100647 of `copies`, with a named stream). Such segments now have none.

**Tests.** `ContinuitySeedTest.EarlyCopyOfFillerHasTrueBoundsAfterAFirstCommit` and `PublisherRecorderTest.ArrivalTimeLocatesABacklogThatEndsBeforeTheNewestInput`.
