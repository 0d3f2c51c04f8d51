# Several streams in the testbed

The five promises hold for each stream, but the cap and the utilization belong to the pool.

| decision | alternative | reason |
| --- | --- | --- |
| Records carry a stream index, and the checker splits them. | One collector and one records file per stream. | A seeder's cap is checked on all that it sends, and `lab`'s snapshots and merge stay as they are. |
| All streams' timelines get the sum of their demands. | Each stream's own demand. | `recovery` would apply in a pool that other streams have filled. |
| Each viewer derives its switches from the seed. | Switches as scheduled faults. | The simulator's threads stop at every fault, and a crowd has thousands. |
| A switch closes the viewer and starts another. | None yet. | The viewer cannot switch on its connections. This is the baseline for that. |

`bench/search_scenarios.py --ranges streams --count 60` broke no promise and skipped 1 of 115,644 viewer-segments, simulated.
`scenarios/match_day.toml` skipped 0 of 10,938 in `sim`, and 0 of 2,761 on real processes at `--scale 0.25` on two cores.

A viewer's requests are checked against a cap for each stream that it watches, not across a switch. That must change once a switch keeps
its connections. The diagnostics of publication and spread cover only the first stream.
