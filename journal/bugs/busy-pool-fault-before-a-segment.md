# A busy pool broke `recovery` at some phases, and on a shared core

Found by simulations of [the earlier fix](busy-pool-backlog.md), and by independent tests of it, among them
`second_pool_restart_drops_backlog.py` and `restart_of_a_busy_pool_skips_segments.py`.

**Symptom.** After a fault of all seeders just before a segment began, hundreds of viewers skipped later segments. Shared cores,
a live delay of 2 s and a second restart cost more skips than with 0.2.0.

| cause, from traces of jobs and messages | fix |
| --- | --- |
| Estimated ingest times are an uplink delay early, so distant viewers dropped the first required segment. | The cutoff allows for the whole round trip. |
| Near viewers caught up first, while distant ones stayed at their deadlines. | A seeder that is short of CPU time serves parts by play time. |
| A lost repair timed out only after the backlog, which repairs bypass. | It times out 100 ms after it was expected. |
| Overdue commits caused urgent probes, and each queued request got a Reset. | Neither happens in a backlog. |
| Spare copies resumed before the backlog had drained. | They wait for 2 s without saturation. |
| Six seeders on a core at 71% reported 14%. | They report the core's load, from /proc/stat. |
| The lag limit shrank with the live delay. | It is 2.6 s for any delay up to 4 s. |
| The load of a restart passed for the load before the next one. | It is not sampled for 6 s. |
| A second stall kept the cutoff and the timeout of the first. | A silence of 1.3 s renews both. |

Simulated `recovery` violations, one figure for each seed, with the pools of docs/overload.md. The gains were not measured separately.

| pool and fault | before | now |
| --- | --- | --- |
| 0.03 cores, stall of 1 s | 168, 119, 134 | 0, 4, 0 |
| two stalls of 1.2 s | 339 | 39 |
| restart | 836, 959, 813 | 1,397, 1,773, 16 |
| shared core, stall of 2 s | 178, 91, 121 | none |
| restart | 1,104, 1,100, 1,155 | 846, 1,103, 779 |
| 0.06 cores, restart | 1,065, 926 | none |
| restart after 1 s | 1,085, 966 | 4, 16 |

A takeover at a live delay of 2 s skips 15 to 125 segments instead of 165 to 198, and two restarts at 36% none instead of 512.

**Cost.** Each serving thread reads /proc/stat ten times a second, at about 50 us with 32 cores. The admission limit is unchanged.

## What failed

- Admitting up to 85% of a shared core refused 7% of the viewers, and a restart after 1 s still had about 800 violations.
  Real seeders would lose more: 550 viewers took 91% of their core, and 440 took 81%.
- Reporting the core's load also where it equals the thread's hid the effect of shedding, and up to 24 skips hit the oldest viewers.
- Advancing lossy viewers' jobs, and earlier repetitions of requests, gained nothing. Advancing distant viewers' jobs needs a field
  in each request, and its gain was within the variation between seeds.
- Request copies in the last two rounds, with less batching of repairs, collapsed the pool: over 1,200 violations in every run.
- A silence of 0.9 s for a second fault also matched the gaps of a backlog.
- Deferring all spare copies after a restart cut the violations of the slowest pools to under 400, but broke `replication` in 11 of 12 runs.

## Still open

- In about half of 16 runs at 82%, a stall cost one to three viewers of 600 a required segment.
- Seeders of 0.03 cores spend the first 2 s after a restart on their windows, and the pool may then not drain its backlog.

**Tests.** `BusyPoolTest`, `ShortLiveDelayTest`, `SpareCpuTest` (TwoRestarts), `CoreMonitorTest` and `CpuEstimatorTest`.
`KnownIssueBusyPoolTest` and `KnownIssueSpareCpuTest` show what is open. The cases of `BusyPoolTest` permit no violation, and had none
on seeds 1 to 12. On those seeds, the other stalls and the restart on a shared core had up to 8, and their expected failures permit 12.
After later fixes, the stall on a shared core had none on seeds 1 to 18, and is an ordinary test. That restart still fails on seeds 14 and 15.
`LongStall` has 80 and 136 on two seeds with 0.2.0. Restarts of seeders with 0.03 cores had up to 44 at 360 viewers, and 1,398 at 600.

## The last segment

Most violations that came and went with unrelated changes concerned the stream's last segment. After it all senders are silent, which passed for a stall, so each
got one request in 600 ms. That throttle now ends with the final commit. `LongStallOnASharedCore` breaks `recovery` on 0 of 16 seeds instead of 1, in that segment. The cause was read from the code, not traced.

## Lost requests in the last round

Job traces of the remaining violations all showed a lost request for a range, whose repetition came late or was lost too, and then a last round with one copy of each request. Simulated, 600 viewers at 83%, seeds 1 to 21,
before [the other fixes of that time](late-bursts-shrink-and-keep-the-pool-full.md):

| change | stall of 1 s: failing seeds; skips of playing viewers | stall of 2 s: failing seeds; violations |
| --- | --- | --- |
| none | 7; 46 | 10; 47 |
| two copies of each repeated request | 10; 32 | 14; 179 |
| repeating a request whose part is not known to exist | 8; 43 | 9; 58 |
| two copies in the last round (kept) | 3; 23 | 13; 68 |

With those fixes, two stalls of 1.2 s failed on 4 of 14 seeds without that change, on none with it, and on 2 with copies in the last two rounds. A stall of 1 s still fails on 3 of 14, for one viewer or two.
Every further copy costs CPU time while the pool has none, so it lengthens the backlog of all.
