# A dropped backlog was taken for a second fault

**Found by** `CpuOverloadTest.BacklogOfALossEpisodeDrainsOnLossyLinks`, after a change to the last repairs had moved its timing. One simulated viewer skipped four segments instead of two.

**Cause.** The viewer dropped two segments in a CPU backlog, and canceled their jobs. Its next jobs waited at the end of queues of up to 1.3 s, so no sender was heard for that long.
`BacklogCutoff` took this silence for a second fault, moved its cutoff, and dropped two more segments.

**Fix.** After a drop, the silence must also exceed the pool's delay.

**Test.** The fix made that test pass. The change to the repairs was withdrawn afterwards, so it now passes without the fix too. The case `TwoStalls` of `KnownIssueBusyPoolTest` fails
without it, with 8 violations where 4 are permitted, but that failure was not traced. The bug was not reproduced on real processes.
