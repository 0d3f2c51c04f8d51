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
