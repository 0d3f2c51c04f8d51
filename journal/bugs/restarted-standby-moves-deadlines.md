# A restarted standby moves the deadlines of a running stream

Found by a search of simulated split networks (seed 57). A segment was played 59 ms after the deadline of its true ingest time.

**Cause.** A new standby waits 2 s for its primary, and signs a later ingest time for input that has waited meanwhile, here by 450 ms.
That protects the start of a stream, but it also applied to a stream that the standby continued.

**Fix.** On a continued timeline, the wait moves a deadline only if the segment would otherwise be discarded as overdue.

**Cost.** Viewers have that much less time to fetch the first segments after such a takeover.

**Test.** `SplitTest.RestartedStandbyKeepsTheDeadlinesOfARunningStream`.
