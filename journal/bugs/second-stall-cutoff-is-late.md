# After a second stall of a busy pool, viewers dropped required segments

Found by `BusyPoolTest` (TwoStalls), which an unrelated change took from 39 to 54 `recovery` violations, above its limit of 48.

**Cause.** A silence of all senders [renews the cutoff](busy-pool-fault-before-a-segment.md) from the time of the last media packet.
A packet of a canceled job updates that time without ending its path's silence. A viewer that received one as the pool resumed therefore took
the end of the stall for its start, and dropped the next segment unrequested.

**Fix.** The fault's start is no later than that of the silence. On 14 fresh seeds, simulated violations fell from between 7 and 181 (888 in all) to 0.

**What failed.** Eleven changes of lag limits, copies and repair times gained nothing. A trace then showed that the segments had been dropped on purpose.

**Test.** `BusyPoolTest.FaultOfAllSeedersBreaksNoPromise/TwoStalls`, unchanged.
