# The simulated match day

`scenarios/match_day_1m.toml` has the full size. It has not been run at that size. All figures are simulated.

## Calibration

On the match's links, the model charged a WebTransport viewer 776 us per second and a WebSocket viewer 751. Real processes carry 1,483 and 624 per core, which is
674 and 1,603 us. The costs per packet were solved for those, and a WebTransport session now costs its measured 571 us. Packets of a WebSocket viewer are still datagrams, and a handshake has no round trips.

## Size

`--scale` cannot shrink it: 12,000 replicas cost the same at any scale. At a scale of 0.002, a run had not reached the stream's start after 22 s of CPU time, and its seeders had 0.016 cores for 50 streams.
`bench/match_day.py` therefore reduces the seeders too. Replication still takes a far larger share of them than at the full size.

| viewers, seeders, streams | CPU time | memory | steady links: skipped | traced links | violations | first segment after a switch, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 2,400, 24, 6, before [the fixes](site-loss.md) | 73 s | 0.5 GiB | 67 of 64,027 | 14 of 16,334 | 3 `recovery` | 6.0 s |
| The same after them | 62 s | 0.5 GiB | 0 of 64,229 | 19 of 16,386 | none | 4.2 s |
| 10,000, 24, 50, on measured traces, a fresh seed | 419 s | 3.0 GiB | 56 of 266,846 | 1,119 of 67,820; an ideal receiver skips 604 | none | 5.3 s |

**The target of 1e-6 is missed** in the last run, at 2e-4. Its seeders had 0.8 cores, were 70% busy before the failure instead of the calculated 49%, and were saturated for
about 4 s after it. Those skips were not traced. Three viewers on traced links never started after their switch, in the last two runs. The one that was examined kept its dead senders, which
matches a fault that was fixed afterwards: a buffering link hid their silence.

`match_1m` needed 76 GiB for a million viewers of one stream. This scenario has 32 million viewer-seconds at about 0.8 ms each, which is 7 core-hours on a busy machine. The windows of 50 streams
and their 12,000 replicas add memory that was measured only with 24 seeders, as about 2 GiB. The memory per viewer was not reduced.
