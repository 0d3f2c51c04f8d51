# One pool for many streams

Six matches took 42 processes and 36 caps, and a crowd could not use another match's idle capacity. `Seeder` had 37 members and mixed the
process, the pool and the stream.

## The split

`Seeder` is now the host, and `Replica` has one stream. A connection names its stream by an index into the server's `StreamTable`, and all streams
share one ledger, scheduler and CPU estimate. The reports of `every_fault`, `small_caps` (both at a scale of 0.3), `low_delay_failover` (0.2),
`mid_segment_death`, `overload` (0.1) and `cpu_overload` (0.05) were identical before and after, apart from the process's own time and memory.

Every seeder holds every stream. Placement would need referrals and a replica limit, and neither is blocked: replicas already start and stop at run time.

## Decisions

| question | first design | built | why |
| --- | --- | --- | --- |
| Lease | An expiry time signed by the publisher | An age on each seeder's monotonic clock, and a cookie against replays | Publishers whose clocks differ by hours work for the default stream, and would have been refused. |
| Renewal | Announcements to the bootstrap seeders, spread by gossip | Any heartbeat reply renews the lease locally | Otherwise the failure of two bootstrap seeders ends a running match 10 minutes later. |
| The 65th stream, or a hash collision | Each seeder refuses what it sees last | An admission number, merged by minimum, ranks the streams | Streams that start together would split the pool. 67 that start in one instant at six seeders leave the same 64 everywhere. |
| Ended streams | Keep their slots for 10 minutes | Yield after 35 s | The afternoon's matches would block the evening's. |
| Viewer limits | Unix time | Unix time, shifted if the report's own time is over 0.5 s off | A seeder whose clock is 2 s wrong would deny a fan who has only restarted. Ages alone would let two counters order viewers differently. |
| Neighbors | The union of all members | The members of the oldest running stream | Rendezvous hashing of viewer counters needs equal sets, and a new stream's table is incomplete. |
| Two keys for one name | Overlap | The later one replaces the replica | A replica has one control key. The cost is a reported gap. |

## Wrong guesses

- **A seeder that knows members need not ask its bootstrap peers often.** The seeder that grants a lease registers first, and its only member is itself. It
  then waited for its next rare comparison, and a waiting viewer got 7 of 10 segments. Only a full member table now makes that comparison rare.
- The checkpoint file verified commits as the default stream's, so a named stream's checkpoint would never have loaded.

## Measurements

Real processes on two cores of a busy virtual machine: four seeders, 25 publishers of a 3.9 Mbit/s file, no viewer. Over 10 s with full windows, by the threads'
`schedstat`, the seeders took 0.42, 0.41, 0.38 and 0.45% of a core per stream, and one had 395 MiB. All four were fed, so this excludes copies between seeders.
It is one run. No function had over 5% of the profile, apart from the kernel's task switch.

Simulated: `bench/search_scenarios.py --ranges catalog --count 60` has no violation, and skips 0 of 89,152 viewer-segments.

`match_day` with 50 streams, caps of 300 Mbit/s and 340 viewers has no violation, but one viewer waited 14.8 s after its switch, which counts as 9 skips of 17,345.
The viewers took 60% of the remaining caps. Copies for the fourth seeder of each site take another 18%, all at the same three gateways, which is the likely cause.

## Not done

`CpuEstimator` divides the send rate by all of the thread's CPU time. By calculation, 64 replicas at 0.29 cores let the first thread admit only about three times its
present rate in each 2 s, from a floor of 200 Mbit/s. That errs toward refusals. A fix needs the driver to measure the replicas' time separately.
