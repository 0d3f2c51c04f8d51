# 200 viewers and three seeders on two cores

## Problem

Test day needs 200 viewers on each machine of 2 cores. With 0.3.0, such machines skipped 2.5 to 6.7%. Their software network took about
0.9 cores, the viewers 0.5 and the seeders 0.2, and other tenants up to 0.66.

## The roofline of a hosted viewer

A viewer of a 4 Mbit/s stream receives about 0.55 MB a second in 465 packets, and exchanges about 25 bursts and 25 requests.

| work that every viewer must do | basis | ms per viewer-second |
| --- | --- | --- |
| Copy the bytes out of its socket | 0.55 MB at 10 GB/s | 0.055 |
| Compare them with a verified copy | 0.55 MB at 10 GB/s, from the last-level cache | 0.055 |
| System calls | 50 at about 3 µs | 0.15 |
| Emulate the link and account for each packet | 465 at about 100 ns | 0.05 |
| Authenticate and schedule | 50 messages at about 2 µs | 0.1 |
| **Sum** | | **0.41** |
| Instead of the comparison, SHA-256 | 0.55 MB at 0.7 GB/s, as measured in single packets | 0.8 |

A viewer that hashes its own packets cannot cost half of 0.3.0's on this processor: the hash alone was 27% of it.

## Each change's own gain

Real processes on two cores of a busy machine: 200 viewers with test day's links in two processes, 12 seeders, and a poll interval of 4 ms. The figure is the viewer
processes' CPU time over 12 steady seconds. The runs of each block alternated, and none skipped a segment.

| version | ms per viewer-second |
| --- | --- |
| 0.3.0 | 2.36, 2.40, 2.49 |
| This version with `--hash-all-packets` | 2.42, 2.77, 2.59 |
| Viewers compare their packets with one verified copy, as in `load` | 1.10, 1.27, 1.33 |
| The same with a poll interval of 8 ms | 1.18, 1.22, 1.09 |
| | |
| Compared packets again | 1.36, 1.30, 1.24 |
| The same with a heap in huge pages | 1.18, 1.01, 1.14 |
| The same in one process, without huge pages | 1.13, 1.18, 1.05 |
| | |
| 0.3.0 with its defaults: two processes, 5.5 ms | 2.32, 2.31, 2.50 |
| **Commit d6ecb9bf with its defaults**: one process, huge pages, 8 ms | **0.94, 1.04, 0.93** |

That is 2.3 times the roofline, which is an estimate from the unit costs above. The comparison gained more than the hash's 27%, because the link and the viewer then hold references: three copies of each packet and their cache misses disappear.
What remains is flat. The viewer core has 46%, the kernel 14%, the link 13%, and the comparison 5%. Most samples are on the first access to a cache line, since a
viewer's state is cold at each wakeup.

## Jumbo datagrams

The prototype split each burst into datagrams of 48 packets with its own `sendmsg` loop, whatever the MTU. The kept design only changes the
segment size of the existing `UDP_SEGMENT` message to as many packets as the route's MTU carries, so it keeps the batching and also serves an MTU of
9,000. Media packets have one size, and at most one other message follows them, so a receiver needs no framing. Only `lab`'s sockets split such datagrams.

Two hosts on one machine, 25 s with a seeder kill, seeds 1 to 3 in alternation. 200 viewers have test day's links, and 20 have 3.5 Mbit/s, so that the per-packet queue decides their skips.

| mode | skipped by the 200 | by the 20, of 500 | overhead, % | startup p50, ms | sender changes per 1,000 viewer-s | violations |
| --- | --- | --- | --- | --- | --- | --- |
| Jumbo | 0, 0, 0 | 110, 110, 111 | 12.64, 12.97, 12.31 | 2,667, 2,665, 2,670 | 45, 39, 36 | 0 |
| Single packets | 0, 0, 0 | 110, 112, 109 | 12.49, 12.90, 12.28 | 2,675, 2,668, 2,666 | 41, 38, 34 | 0 |

Loopback never segments a message, so jumbo datagrams save no CPU time there.

## Records

A collection from 1,000 machines has 67 kB for each. The worst case here is 200 viewers and 40 seeders on one core, which skip 95%.

| format | overloaded, kB |
| --- | --- |
| Rows, zstd level 7 | 119 |
| Columns of differences, level 19 for the final file | 84 |

With 3 seeders for each 200 viewers, and four such hosts on one core, which skipped 92%, the files had 47 to 48 kB. A healthy host's has 25 kB. On 100 real machines, however, the worst had 92 kB, of which 48 were
sender spans, and the other 99 at most 59 kB. So a collection that is limited to 67 kB a machine must take 1,000 machines in two or more groups.

The guess that sender spans would dominate was wrong in the run with 40 seeders: they took 9 kB. The times at which viewers learned of and skipped segments took 31 kB, and the
traces of the first 12 viewers much of the rest. Dropping detail above a size limit was rejected, because the worst machines are those to examine.

## Pings

Above 256 machines, the network that was used sets up a link when it is first needed, and drops it after 30 idle seconds. In the earlier run on 1,000,
486 of 647 skips were of viewers that started late. That cause is likely, not proven. Each host now pings all others every 15 s, from before the start,
and the report counts the pairs that had no contact. Smaller clusters cannot show whether that suffices.

On 260 and 500 machines, every pair had contact before each of six starts. The four runs with up to 80 viewers each had no skip from a late start.

## What a software network charges for

A bare UDP loop on 24 real machines of 2 cores, for 4 s in each row, with all-to-all traffic and a wakeup every 8 ms. Figures are the machines' mean busy cores. They come from
sampled ticks, which a periodic load distorts, so differences under 0.1 may be noise: one row gave 0.90 and 0.87 in two passes, but single machines 0.45 to 1.66.

| datagrams a second, in each direction | MB/s | cores |
| --- | --- | --- |
| 4,000 of 100 bytes | 0.4 | 0.41 |
| 10,000 of 100 bytes | 1 | 0.71 |
| 1,800 of 58 kB | 105 | 0.54 |
| 3,600 of 29 kB | 105 | 0.63 |
| 7,200 of 15 kB | 105 | 0.84 |
| 2,600 of 40 kB and 1,400 small ones | 105 | 0.74 |
| The same, with wakeups every 24 ms; aligned on all machines | 105 | 0.69; 0.65 |
| 5,000 of 21 kB and 5,000 small ones | 105 | 0.90, 0.87 |
| The same, with wakeups every 2 ms; every 24 ms | 105 | 1.10; 0.86 |
| The same, aligned, every 8 ms; every 24 ms | 105 | 0.94; 0.80 |
| The same, to one peer | 105 | 0.71 |

Datagrams and wakeups cost more than bytes. The floor for test day is about 0.54 cores, and about 0.85 had been measured. [test-day.md](test-day.md#from-100-machines-to-500) has the runs for the changes below.

| change | its own gain |
| --- | --- |
| **Bursts of 49 packets.** A datagram holds 50 packets at an MTU of 60,000, so each full burst of 54 had become two. | Those were 8 of 27 datagrams per viewer-second. On 40 machines, 6,547 a second became 5,600. The first attempt, 50 packets, gained nothing, because the Status then left alone. |
| **One datagram for successive requests to a seeder.** With round trips of 620 to 890 ms, 38 of a viewer's 57 requests a second follow another to the same seeder. | A machine that had lost a core sent about 12,000 datagrams a second before, and about 5,000 after, on other machines. |
| **Aligned polls, and 16 ms for viewers.** | With 16 ms for all, a machine's 1.12 busy cores became 0.95, from sampled ticks. Alignment was not measured alone. Seeders stay at 8 ms: at 16, a machine had 9% more datagrams. At 28 ms, most machines skipped. |
| **Seeders advertise the machine's load.** | The seeders of a saturated machine sent 1 to 46 MB/s instead of 36 to 96. Viewers leave at a few percent a second, which is too slow for a sudden loss of CPU time. |
| **Links that absorb a late process.** | See below. |

The estimate that `seed` uses would not have served, by its code: it counts at most nine times the thread's own time, which is 0.45 here, and so less than the seeder's committed share of its cap. `lab` sets a minimum of the
advertised utilization instead, which refuses no viewer. `seed` is unchanged, because no viewers depend on its machine.

## Links that absorb a late process

A viewer's link delayed a packet from the moment at which the process read it. After a late poll, all waiting bursts therefore entered the emulated queue together and reached the viewer with one time, and its
requests left late. The viewer saw a link that no scenario describes, and answered with more requests.

Real processes on a busy machine: 200 viewers with test day's links, whose process is stopped and continued for random periods, with the means below. One run each, of about 4,930 viewer-segments, with
the three versions side by side. Figures are skips, and the overhead.

| stopped, running | as before | kernel timestamps, and each packet with its own time | and the whole round trip inbound (kept) |
| --- | --- | --- | --- |
| 30 ms, 15 ms | 4, 14% | 0, 16% | 0, 12% |
| 15 ms, 5 ms | 0, 14% | 0, 15% | 0, 13% |
| 12 ms, 2 ms | 1,147, 29% | 0, 15% | 0, 12% |
| 30 ms, 5 ms | 2,003, 58% | 1,394, 57% | 0, 13% |
| 60 ms, 10 ms | 2,571, 99% | 2,322, 86% | 1,185, 35% |

This improves the emulation, not the viewer: a `watch` process that is stopped in this way gains nothing. Moving the outbound delay to the inbound direction keeps each round trip, and shifts all that the viewer
does by half of one, toward the checker's deadlines. It applies only with several hosts, so `lab` on one machine still compares with `sim`.

Two options were rejected without a trial. Counting the delay from the sender's clock would also hide the real network's queue, which test day is meant to include. A higher priority for the viewers
would take CPU time from the machine's tunnel, which is not the test's to schedule.
