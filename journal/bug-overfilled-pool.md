# In an overfilled pool, everybody skips and nobody waits (open)

Found by an independent test of changing links, after a loss of two of six seeders and after a dip of the bitrate.

**Cause.** A seeder that lacks only bytes states no refusal to a playing viewer, so none yields. Grants follow the mean of
16 segments, so a dip admits the waiting viewers.

**Attempt.**
- A viewer that is behind and has lacked grants for 1.5 s states a required rate in its requests. A full seeder sheds later
  sessions for it, and a viewer that still lacks grants waits.
- Viewers reserve at least 95% of the highest mean of the last 60 to 120 segments, and the lowest rate of the last three.

**Result.** On real processes on one machine, one run each: the 28 earliest viewers skipped 0 of 840 segments after the dip
(198 before), and 23 of 28 played without a skip after the loss (12 before).

It is not kept, because it breaks `recovery` in `MassFailureTest.RecoversWhenHalfOfThePoolReturns` and
`OverloadTest.GivesUpTheBacklogWhenMostOfThePoolReturns`, whose seeders return after about 4 s. Presumably viewers yield just
before that, and return too slowly. `SmallSeederTest.LargeSegmentsSurviveFailuresOfAQuarterOfThePool` breaks `upload_cap`.
Neither was traced.

The reserved rate alone, without shedding, ends the skips of the simulated dip of 6 s. It cannot help after a loss of seeders.

**Without an attempt.** A seeder that returns to a full pool offers all of its capacity to waiting viewers, while the shares that failed over
stay in the other seeders' reserve (`waiting_viewers_take_the_failover_reserve`). Later failures cost the 80 earliest viewers 6 to 98 segments.

**Expected failures.** `FullPoolTest.KnownIssue*`.
