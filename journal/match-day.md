# The simulated match day

`scenarios/match_day_1m.toml` has the full size. All figures are simulated.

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

## Rehearsals

These use the generated trace, on which an ideal receiver skips nothing. `recovery` counts one violation for each failed sender of a viewer.

| viewers, seeders, streams | build | steady links: skipped | traced links | `recovery` |
| --- | --- | --- | --- | --- |
| 10,000, 24, 50 | b419e5e7 | 9 of 267,060 | 16 of 67,956 | 0 |
| 6,000, 24, 6 | b419e5e7 | 7 of 161,523 | 11 of 40,913 | 0 |
| The same | without [the skips of predicted segments](fading-links.md#segments-that-were-never-skipped) | 2 | 3 | 0 |
| 100,000, 240, 50 | 43f2cde7 | 2,996 of 2,655,379 | 497 of 677,231 | 1,664 |
| 30,000, 240, 6 | f63af626 | 135 of 801,596 | 64 of 205,117 | 60 |

I expected the run of 100,000 to predict the full size. It did not: the replicas take 0.24 of a core at any size, which was 30% of its seeders, so the loss of a site overloaded the pool for 5 s.
The run of 30,000 showed [three faults](site-loss.md#handshakes-in-the-cpu-estimate-and-a-site-of-60-seeders) that were then fixed.

A viewer took about 117 KiB, which would not have fitted 126 GiB of memory with any margin. By `heaptrack`, its candidates take 26 kB, its paths and jobs 25, and the simulator's queue of arrivals 16.
Freeing that queue's message buffers saved 8 kB for 1% more CPU time. jemalloc, tcmalloc and mimalloc took 4 to 13% more memory than glibc's allocator, and 3% less CPU time.

## The full size

Commit bc77d482 and seed 7201, once: 112 GiB, 7.7 core-hours, and 21 minutes on 25 threads. **It misses the target.**

| measure | result | target |
| --- | --- | --- |
| Skipped on steady links | 2,814 of 26,863,473 (1.0e-4) | 1e-6 |
| Skipped on traced links | 3,552 of 6,836,116 (5.2e-4) | 1e-4 |
| Violations | 514 of `recovery`, and no other | 0 |
| Viewers that had not started when the stream ended | 26 | 0 |
| First segment after a switch, median and p99, on all links | 1.6 and 4.5 s | 2 s at p99, on good links |
| Copies of a stream for each site | 3.03 | about 3 |

- **The loss of the site causes nearly all of it.** Only 204 skips, on all links, have deadlines before it. 5,206 of the 6,366 have deadlines from 33 to 36 s.
- **The remaining seeders' CPUs are full for 4 s**, although they need only 65% afterwards. 250,000 viewers change their senders, and 90% of them pay four or more handshakes. By calculation
  that is 0.4 s of all remaining cores, and the backlog of those viewers and the crowd's preroll add to it. Which of the three matters most was not measured.
- 2,182 of the steady links' skips are `not_started`, which counts a start that takes over 5 s. The smallest stream, which the crowd moves to, has 3,624 of all skips. In the one such viewer that I traced in a rehearsal,
  2.5 s went to preroll that was already stale when its new senders answered. The 26 that never started were not traced; a rehearsal had such viewers too.
- A quarter of the traffic came from remote sites. The failed site's viewers explain about 11 points of that.

Not tried: dropping preroll in a pool that lacks CPU time, TLS session resumption across seeders, and more spare capacity. The confirmation on real processes is `fifty_streams` with 345 native
viewers, and the audit's [site loss](promise-check.md) with the production commands. Neither saturates a seeder's CPU.

## A representative small size

With `--viewers 10000 --stream-divisor 12`, the replicas of six streams take about the share of a seeder's CPU that 50 take at the full size. One run with seed 5701, with the first fixes for the site's loss and an early version of those for
[pauses](publication-pauses.md), skipped 1 of 335,460 segments, had no violation, and started every viewer. That skip was on a traced link, 5 s into the stream. The full size has 6e-6 of skips before the site's loss, which is two at this size,
so runs of this size cannot show or refute the target. Those skips remain untraced.

## A viewer's memory

`heaptrack` at the peak of a run with 1,200 viewers and 60 seeders, in KiB for each viewer:

| candidates | paths | jobs | former senders | the simulator's arrivals | `Viewer` | playout and timeline | connections at seeders | the check of requested rates |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 26 | 15 | 11 | 9 | 10 | 8 | 8 | 8 | 5 |

A million viewers in 58 GiB need 55 KiB each. No item is over a quarter of the total, so that takes a change of nearly all of these structures, and none was made. The largest single gain would be member records that the viewers of a process share.

## After the fixes for the site's loss

The question for a machine of 32 cores and 64 GiB: do the fixes hold at the largest size that fits it, where a run can show a skip ratio of 1e-6? The development machine has neither the free memory nor the free cores.

Commit 955d810e and seed 58731, once, with `--viewers 466667 --seeders-per-site 28`: 51 GiB, 3.9 core-hours, and 9.5 minutes on 28 threads. **That is 47% of the full size**, with seeders of the same cores, caps and streams.
The size came from an estimate of 55 GiB; by the measured memory, about 550,000 viewers would have fitted. **It misses the target for skips by four segments**, and meets the others.

| measure | bc77d482, a million viewers | 955d810e, 466,667 viewers | target |
| --- | --- | --- | --- |
| Skipped on steady links | 2,814 of 26,863,473 (1.0e-4) | **16 of 12,504,750 (1.3e-6)** | 1e-6 |
| Skipped on traced links | 3,552 of 6,836,116 (5.2e-4) | 127 of 3,172,424 (4.0e-5) | 1e-4 |
| Violations | 514 of `recovery` | none | none |
| Viewers that never started | 26 | none | none |
| A switch on good links, p99 | not recorded | 1.92 s, of 5,916 | 2 s |
| A switch on all steady links, p99 | not recorded | 2.59 s, of 75,062 | 3 s |
| A switch on all links, median and p99 | 1.6 and 4.5 s | 0.90 and 2.59 s | |
| The remaining seeders' CPUs after the site's loss | full for 4 s | 95% for 2 s | |

The two columns differ in size and seed as well as in code. In particular, a site has 28 seeders instead of 60, and [a site of 60](site-loss.md#handshakes-in-the-cpu-estimate-and-a-site-of-60-seeders) has shown faults that smaller ones did not.

- **All 16 skips are of browsers**, and none was traced. Eight are `not_started`, of which six are in the failed site; its WebTransport viewers' switch takes 3.05 s at the 99th percentile, against 2.4 s elsewhere.
  The others are three `late` segments and one `incomplete` one, and four `no_keyframe` in the same groups. One run cannot tell 1.3e-6 from 1e-6.
- Of the 143 skips on all links, 66 have deadlines before 29 s, and 61 from 32 to 35 s. `recovery` exempted 36 because of the viewer's own link.
- **The messages still rise at the site's loss**: seeders receive 21.5 per viewer-second in the second after it, against 7.7 before it and 8.8 one second later.

`bench/large_pool_86_percent.toml` ran beside it, with the same commit. No run had a violation or a viewer that never started. **Two of the three miss the target of no skip**, each by one `incomplete` segment of a WebTransport viewer.

| seed | skipped | a switch on good links, p99, of about 185 | on all steady links |
| --- | --- | --- | --- |
| 58732 | 1 of 397,322 | 1.81 s | 2.38 s |
| 58733 | 0 of 396,057 | 2.15 s | 2.49 s |
| 58734 | 1 of 397,167 | 1.87 s | 2.29 s |
