# Test day with 3,000 seeders, a standby and a whole match

## Problem

The customer's layout had never worked on real machines ([real_machines.md](real_machines.md)), no real run had lasted
more than a few minutes, and none had used the production commands on separate machines. The machines below are virtual,
differ in speed by up to a factor of 2, and send all traffic through a user-space tunnel. None was excluded or replaced.

## Three sites

`bench/long_match.py` on 24 machines of 2 cores: two publishers in two sites, nine seeder machines in three, and 13 viewer
machines behind 3% loss and 100 to 120 ms, applied by the network. Each run had, in this order: a 10 s split between the
sites, a 1 s pause of all seeders, 25% loss for 3 s, eight busy loops on each seeder machine for 15 s, and the loss of power
in the active publisher's site.

| commit | MTU | seeders | viewers of `load`, skipped | recorded viewers, missing from the source |
| --- | --- | --- | --- | --- |
| 69593a4, with the fix of 8a9ae55 | 1,500 | 18 of 190 Mbit/s | 351, 0 of 75,951 | 13, 0 of 2,886 |
| 4e9f684 | 60,000 | 36 of 140 Mbit/s | 572, 0 of 112,112 | 13, 0 of 2,626 |

Neither had a stall or a violation. In the second, the seeders used 1.7 to 2.3 cores together in every 20 s, so no trigger
raised their work. Its two feeds were 300 ms apart, and the viewers' delay from the encoder followed the active publisher:
4.03 s, then 3.73 s. In the first, the measured delay rose by 90 ms in 160 s under one publisher and returned at the
takeover. That rate is close to NTP's largest slew, and the source and the scorer use different machines' clocks; it was
not traced.

## Rehearsal with 3,000 seeders on 100 machines

Two machines of 8 cores ran the publishers. Each of the other 98 ran about 30 seeders of 60 to 100 Mbit/s and 20 viewers,
for 60 s, with a seeder killed every second and one publisher kill.

| commit | cores | viewer processes each | skipped | violations | longest delay of a viewer process |
| --- | --- | --- | --- | --- | --- |
| 5007e46 | 3 | 1 | 57 of 103,893 | 1 `recovery` | 619 ms |
| 5007e46 | 3 | 1 | 53 of 103,943 | 1 `recovery` | 676 ms |
| 23dde5a | 4 | 10 | 0 of 103,968 | 0 | 178 ms |
| 23dde5a, five machines starved | 4 | 10 | 2,657 on those five, 1 elsewhere | 9, all on those five | 3,746 ms |

- **The publisher is no longer the limit.** The two publishers' processes used 0.4 cores together.
- **The first two runs skipped at the takeover**: all 110 skips were of its three segments, and 107 were `late`.
  After a takeover, each machine's 30 seeders fetch over a second of media at once, and its run queue went from 5 to 20.
  The one process that hosted 20 viewers had the CPU weight of one seeder. The [release guard](release-guard.md) cannot
  help with a delay that the viewer has never seen before. The first guess, page faults while the seeders' windows fill,
  was not the cause: no machine skipped in that period. The third run changed the commit, the cores and the viewer
  processes together, so it does not show which of them was necessary.
- **A slow machine harms its own viewers.** In the last run, five machines with 5% of the seeders had 200 busy loops for
  40 s, which included the takeover. The other 93 machines' viewers skipped 1 of about 99,000 segments. On the starved
  machines, processes stood still for seconds: four skips were reported 1.2 s late, four viewers broke `recovery`, and one
  segment was handed over 408 ms late. The checker reads the clock again at the hand-over, so a preemption after the
  viewer's own check explains that one; it was not traced.

Commit 68bbdc4 has the [faster takeover](takeover-budget.md). With the layout of the first two rows, it skipped 0 of 104,197, with
no violation. On 24 of those machines it then repeated the second run in three sites: `load` skipped 0 of 112,112, and the
recorded viewers 0 of 2,626. The split had moved the active publisher, so that run's power loss hit the standby's site. A
first attempt began 23 s after its start time and was stopped before any fault.

## A whole match

Commit 5007e46, for 90 minutes on ten machines of 1 or 2 cores: two publishers with feeds 200 ms apart, 12 seeders of
80 Mbit/s in two sites, and 120 viewers. The network gave half of them 3% loss and 60 to 80 ms, and half 10% and 280 to
300 ms. It had 90 seeder kills and 9 handovers. `load` skipped 0 of 604,352 segments, with no violation and 209 ms of
stalls in all. Eight recorded viewers missed 0 of 43,216, compared with the source's bytes.

| minutes | 0 to 10 | 20 to 30 | 40 to 50 | 60 to 70 | 80 to 90 |
| --- | --- | --- | --- | --- | --- |
| median delay, s | 3.807 | 3.811 | 3.814 | 3.817 | 3.819 |
| `publish`, `seed`, `watch`, MiB | 46, 41, 20 | 46, 41, 20 | 46, 41, 20 | 46, 41, 20 | 46, 41, 20 |
| `load` with its checker's records, MiB | 46 | 51 | 55 | 60 | 62 |
| all seeders, cores | 0.69 | 0.68 | 0.66 | 0.65 | 0.69 |

No seeder lived longer than 12 minutes and no publisher longer than 20, so only `watch` shows memory over the whole match.

## 1,000 machines

Commit e1b7886 and `scenarios/test_day_takeover.toml`, with `--poll-interval-ms 6`: two machines of 8 cores for the
publishers, and 998 of 2 cores with three seeders each. All four runs, in their order:

| viewers | skipped | violations | median machine's peak CPU | machines in the counts |
| --- | --- | --- | --- | --- |
| 40,000, started 36 s late | 174,368 of 867,033 | 0 | 100% | 985 |
| 60,000 | 25,422 of 3,118,363 | 101 `recovery` | 93% | 1,000 |
| 80,000 | 337,277 of 4,082,534 | 1,009 `recovery` | 99% | 985 |
| 40,000 | 647 of 2,088,164 | 2 `recovery` | 70% | 1,000 |

- **The first run was an operator's error.** The command took 85 s to reach the machines, where 50 s had been allowed, so
  all seeders and viewers started at once, 36 s into the stream. 3,108 viewers had not started when it ended.
- **The 15 missing machines were among the worst**: their records were too large to collect. At 80,000 viewers their logs
  had about 26,000 further skips after 60 s.
- **The machines' CPU limits the audience.** At 40,000 viewers they used about 990 cores on average, of which the seeders
  took 175 and the viewers 151. From 60,000 on, the slower machines saturate, first at the takeover. At 60,000, the
  skips rose from 76 to 4,269 a second and took about 20 s to return, which misses
  the 3 s target for overload.
- **At 40,000, 486 of the 647 skips are of viewers that started late or, ten of them, never.** About as many did not start
  in the run of real_machines.md, on machines with missing tunnel links, and 63 machines had such links after this one. They
  were not traced. Nearly all of the other 161 are the takeover's three segments: the successor's first commit took
  551 ms, and a segment needed up to 1.6 s to reach 99% of the seeders, against 136 ms at the median. The first `recovery`
  violation is such a skip within 10 s of a seeder's failure.
- The mean traffic was 173 Gbit/s, and the two publishers' processes used 0.95 cores.

## Simulated at full size

| scenario | commit | skipped | `recovery` violations |
| --- | --- | --- | --- |
| `test_day_faults` | 4e9f684 | 1,422 of 16,560,697 | 10 |
| its first 60 s | c1e4b1a | 301 of 9,431,645 | 1 |
| `test_day_faults` | ef02516 | 29 of 16,616,017 | 0 |
| `test_day_faults` | 1ff647b | 0 of 16,584,459 | 0 |
| `match_200k_faults` | 4e9f684 | 1 of 20,565,218 | 0 |
| `match_200k_faults` | 31a0a6b | 1 of 20,577,512 | 0 |
| `match_200k_faults` | a9b1805 | 0 of 20,630,578 | 0 |
| `match_1m` | 31a0a6b | 9 of 42,188,524 | 0 |

At c1e4b1a and ef02516, and in `match_1m`, every skip was at the takeover, as on real machines. The
[faster takeover](takeover-budget.md) removed those of `test_day_faults`. With a million viewers, the three
bootstrap seeders averaged 45% of their CPU, against 23% for the others.

## Cost

All runs on real machines and the large simulations used 940 core-hours. The 1,000 machines took 741, of which 345
were their start.

## 200 viewers on each machine

The changes are in [density.md](density.md) and [release-guard.md](release-guard.md). One machine cannot answer this question: do 200 viewers and
three seeders fit 2 cores beside the user-space tunnel and other tenants, through a takeover? Ten machines are the fewest with a pool of test day's proportions.
Only if they pass do 100 answer the next: how slow is the slowest machine, and does a seeder kill every second cost anything?

All runs, in their order, with `bench/test_day.sh` and jumbo datagrams of 50 packets. No machine was excluded or replaced. The ten machines had 2 cores each, and ran
1,600 viewers and 24 seeders, with three seeder kills and a publisher kill. The last three runs compared settings, because only such machines show what a wakeup costs there.

| machines | settings | skipped | violations | cores of all viewers, seeders | peak CPU, median and highest | longest delay of a viewer process |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | two viewer processes, polls every 3.5 ms | 0 of 83,237 | 0 | 2.68, 1.40 | 88%, 97% | 234 ms |
| 10 | and huge pages | 0 of 83,249 | 0 | 2.53, 1.44 | 83%, 95% | 250 ms |
| 10 | and polls every 8 ms | 0 of 83,160 | 0 | 2.21, 1.10 | 71%, 94% | 276 ms |
| 10 | and one viewer process | 0 of 83,131 | 0 | 1.99, 1.10 | 70%, 92% | 212 ms |

The last row's settings became the defaults for such a machine. They cost 190 ms of the startup's 99th percentile. In that run a machine was busy for 0.74 to 1.12 cores: 0.20 to 0.34 in its
viewers, 0.10 to 0.16 in its seeders, and the rest in the network. The takeover added 0.2 to 0.3 for a few seconds. Other tenants took up to 0.92 cores, which the peaks include.

### 100 machines failed

Commit d6ecb9bf, with its defaults, once: 100 machines of 2 cores, 19,600 viewers, 294 seeders, a seeder killed every second and a publisher kill. No machine was excluded.
**It skipped 51,714 of 1,017,468 segments (5.1%), with 1,203 `recovery` violations** and no other. 55 of the 98 machines with viewers reported no skip.

| cores that other tenants took, from 27 to 33 s | machines | with skips by 60 s | their skips |
| --- | --- | --- | --- |
| under 0.3 | 69 | 17 | 3,775 |
| 0.3 to 0.6 | 21 | 20 | 27,862 |
| over 0.6 | 8 | 6 | 15,411 |

- **The limit is the machines' CPU, and two thirds of it is the network.** A machine was busy for 1.22 cores on average: about 0.25 in its viewers, 0.15 in its seeders, and
  the rest in the tunnel and the kernel. With 10 machines and these settings it had been 0.92. There, an eighth of the traffic stayed on its machine, and a tunnel had 9 peers
  instead of 99. The guess that the ten-machine pass left enough margin was wrong.
- **It is a sustained overload, not a delay.** Skips began at 16 s, before all viewers had joined and before any fault, and stayed near 1,200 a second. The takeover raised them to 2,000 for
  3 s. Only one process was delayed by as much as the guard covers, 793 ms. 48,476 skips have the reason `late`, which the scheduler also gives to a segment that it abandons although its senders offer enough.
- **A saturated machine keeps its load.** Its viewers saw round trips of up to 680 ms and fetched segments that they did not play, so the overhead rose from 13 to 18%. The seeders of the four
  worst machines used 0.07 to 0.19 cores, where healthy ones used about 0.14.
- The worst machine's records had 92 kB, and the next 59 kB. Its viewers had changed senders 7,000 times, which the overload on one machine, with 12 seeders to choose from, had not shown.

What was proposed next:

1. `lab`'s seeders do not read the machine's CPU load, as `seed` does in `serving_threads.cpp`. With it, those of a saturated machine would grant less, and the pool is only at 75%. Sending
   is about half of a machine's network work.
2. Find the audience that passes on 100 machines, with `--scale`. In proportion to the CPU time above, 120 to 140 viewers each would leave room for 0.7 stolen cores. The largest that has passed at
   200 each is 1,600 viewers on 10 machines.

All five runs used 15 core-hours, 12 of them for the 100 machines.

## From 100 machines to 500

[density.md](density.md#what-a-software-network-charges-for) has the changes. Each block below is one set of machines of 2 cores, with its question, and all of its runs in their order.
No machine was excluded or replaced. Other tenants' load differs between the sets, and from one minute to the next, by more than most changes gain, so **no two rows are a controlled
comparison of skips**. "Stolen" is the mean time that other tenants took from a machine, in cores. Datagrams are those that a machine received in a second. Both are from 21 to 59 s.

A run with "scaled" caps used `--scale`, which keeps the pool at 75 to 80% of its caps. One with "full" caps only lowered the scenario's viewer count, which is easier for the pool.
All violations are of `recovery`, unless a row says otherwise.

**Which changes lower the slow machines' load?** Three machines in ten had been slow, so 40 suffice. Prototypes, with 200 viewers each.

| version | stolen | datagrams | skipped, of about 394,000 | violations | machines with skips |
| --- | --- | --- | --- | --- | --- |
| As before | 0.26 | 6,547 | 7,916 | 186 | 9 |
| Bursts of 49 packets | 0.26 | 5,600 | 11,102 | 205 | 9 |
| and seeders that advertise the machine's load | 0.25 | 5,059 | 4,388 | 108 | 7 |
| Bursts of 49, and aligned polls every 16 ms | 0.25 | 5,217 | 7,511 | 136 | 11 |

One machine skipped 2,936 segments with at most 80 ms of queue in its tunnel. Its viewer process was runnable 93% of the time, and ran for 35%. That led to the links that absorb a late process.

**Do 100 machines pass with all of those, and such links?** All processes polled every 16 ms, or every 10 ms with 120 viewers.

| version | viewers each | stolen | datagrams | skipped | violations | machines with skips |
| --- | --- | --- | --- | --- | --- | --- |
| As described | 200 | 0.19 | 5,779 | 25,248 of 1,019,939 | 346 | 10 |
| The advertised load times 1.15 | 200 | 0.21 | 6,034 | 25,087 of 1,019,808 | 413 | 30 |
| Polls every 28 ms | 200 | 0.24 | 6,652 | 26,576 of 1,018,519 | 559 | 68 |
| As described | 120, scaled | 0.15 | 3,149 | 600 of 612,692 | 34 | 3 |

In the first row, three machines that lost a whole core had all but 30 of the skips reported by 60 s. Their seeders had almost stopped sending, but their viewers sent up to 60 requests a second each.

**Does one datagram for a request's copies end that, and should seeders poll more often?** Another 100 machines.

| seeders' poll interval | viewers each | stolen | datagrams | skipped | violations | machines with skips |
| --- | --- | --- | --- | --- | --- | --- |
| 16 ms | 200 | 0.13 | 5,011 | 77 of 1,021,549 | 4 | 4 |
| 8 ms (kept) | 200 | 0.12 | 4,602 | 861 of 1,022,319 | 43 | 1 |
| 8 ms | 120, scaled | 0.14 | 2,980 | 10 of 612,980 | 1 | 1 |
| 8 ms | 80, scaled | 0.09 | 2,088 | **0 of 408,868** | 0 | 0 |

**Does it help to count stolen time twice, so that a machine sends less before its worst seconds?** Another 100. It was rejected.

| viewers each | stolen | datagrams | skipped | violations | machines with skips |
| --- | --- | --- | --- | --- | --- |
| 200 | 0.32 | 6,802 | 32,612 of 1,016,614 | 1,194 | 98 |
| 200 | 0.30 | 6,358 | 14,976 of 1,017,009 | 505 | 96 |
| 120, scaled | 0.24 | 3,597 | 55 of 609,784 | 3 | 4 |

A quarter of the machines had a load of 0.9 or more by that measure. The pool has no such reserve, and after the takeover viewers skipped on healthy machines too. These machines were also
busier than the previous ones, so the rule is the likely cause, not a proven one.

**Do the pings keep viewers from starting late above 256 machines?** 260, with the changes of 8439c718 and 4 cores for each publisher. No pair of machines lacked contact at the start.

| viewers each | stolen | datagrams | skipped | violations | machines with skips |
| --- | --- | --- | --- | --- | --- |
| 80, scaled | 0.18 | 2,240 | 886 of 1,076,885 | 4 | 4 |
| 200 | 0.16 | 4,870 | 1,442 of 2,690,966 | 12 | 22 |

One machine had 737 and 720 of those skips. With 80 viewers, other tenants took up to 1.74 of its cores, and its tunnel delayed packets by 2.2 s. The guess that 120 to 140 viewers would leave enough room was wrong.

**Which audience does commit 8439c718 pass on 100 machines?**

| viewers each | stolen | datagrams | skipped | violations | machines with skips |
| --- | --- | --- | --- | --- | --- |
| 40, scaled | 0.31 | 1,553 | **0 of 203,940** | 0 | 0 |
| 40, full caps | 0.28 | 1,162 | **0 of 204,360** | 0 | 0 |
| 80, full caps | 0.29 | 1,962 | 804 of 409,297 | 12 | 1 |

### 500 machines

The last question was which audience passes on 1,000 machines. **Their start was refused, because at most 500 were available, so test day has not run at full size with this version.** It was not asked for again.
The planned runs took place on 500 machines, of which the publishers' two had 8 cores: commit 8439c718, 1,494 seeders with full caps, and `--poll-interval-ms 8`. Their order was fixed in advance, because a further command
costs about as much as a run. The full density was included because it had done no worse than 80 viewers each on 260 machines.

| viewers | each | stolen | skipped | violations | machines with skips | longest delay of a viewer process |
| --- | --- | --- | --- | --- | --- | --- |
| 19,920 | 40 | 0.14 | **2 of 1,041,335: passed** | 0 | 1 | 883 ms |
| 9,960 | 20 | 0.12 | **0 of 520,097: passed** | 0 | 0 | 876 ms |
| 39,840 | 80 | 0.14 | 1,803 of 2,083,431 | 9 `recovery`, 57 `deadline` | 3 | 1,341 ms |
| 99,600 | 200 | 0.33 | 113,870 of 5,184,340 | 441 `recovery`, 709 `deadline` | 277 | 3,839 ms |

- Every pair of machines had contact before each start, and all viewers started in the first three runs. In the last, 146 never did. All records were collected, in two groups, and the largest had 98 kB.
- With 80 viewers each, two machines had 1,794 of the skips. Other tenants took 1.3 and 1.05 of their cores on average, and nearly both in some seconds.
- The report lists ten `deadline` violations of each run. All are skips that were reported 1.1 to 1.5 s late. The others were not examined.
- With 200 each, the stolen time was twice that of the run before, at 400 Gbit/s in all. Machines of the test probably share hosts, and so take time from each other. That could not be observed.

| stolen cores, with 200 viewers each | machines | with skips by 60 s | their skips |
| --- | --- | --- | --- |
| under 0.3 | 214 | 56 | 1,712 |
| 0.3 to 0.6 | 263 | 201 | 33,596 |
| over 0.6 | 21 | 20 | 58,967 |

What remains in the product: once a machine's queue makes the round trip long, its viewers use short ranges and copies, which more than double their datagrams and keep the queue long. Nothing bounds that yet.

The 24 runs of this section and the measurement of the network used 395 core-hours, 230 of them for the 500 machines.
