# Test day's settings and datagrams

## Problem

`lab --hosts` differed from `lab` on one machine in several ways ([density.md](density.md)), and only their author had judged them. [where-the-time-goes.md](where-the-time-goes.md) also left two questions: why some
machines sent 1.6 times as much as the others, and how much fewer datagrams can gain. The model that judged the differences here had written none of them.

## Questions for real machines

One machine has neither a software network nor stolen time, and those are why the differences exist.

1. Which of them change skips or busy cores? Twenty machines of 2 cores are the fewest of which several are slow.
2. Does the advertised machine load cause the uneven sending? That needs machines of one core, which 100 viewers nearly saturate. Thirty show a tenth that differs.
3. Without those differences, does the product pass on 40 machines of 2 cores? Do jumbo datagrams or the clock tolerance hide anything there?
4. Do more viewer processes, a heap that is touched in advance, or a viewer that reacts to its own lateness end the skips that then follow the takeover?
5. If machines of 2 cores fail, do those of 3 pass?

All figures are from real virtual machines unless they say otherwise. Their speeds differ by up to a factor of 2, and their network is a user-space tunnel. No machine was excluded or replaced.

## The links and polls

38a0f955 with a switch for each difference, on 20 machines of 2 cores: 3,600 viewers, 54 seeders, seeder kills and a publisher kill. Each row ran twice, in alternation. Every machine had 0.8 cores available in every second.

| settings | skipped, of about 187,000 | `recovery` violations | busy cores | datagrams a second |
| --- | --- | --- | --- | --- |
| Those of 0.4.0 | 1, 0 | 0, 0 | 1.18, 1.20 | 4,106, 4,096 |
| Without the advertised machine load | 0, 0 | 0, 0 | 1.19, 1.20 | 4,068, 4,112 |
| and with one machine's links, and viewers that poll every 8 ms | **52, 111** | 3, 4 | 1.21, 1.23 | 4,220, 4,346 |
| and without aligned polls: the settings of one machine | **16, 79** | 0, 3 | 1.21, 1.22 | 4,253, 4,331 |

In the first run of the last two rows, all skips followed the takeover, on machines whose workers were up to 210 to 360 ms late.

## The advertised machine load

The same commit on 30 machines of one core, with 100 viewers each and 0.4.0's links, twice in alternation.

| seeders advertise | MB/s that a machine sent before any fault: least, median, most | skipped, of about 155,000 | violations |
| --- | --- | --- | --- |
| Their machine's load, if it is higher | **3, 53, 146** and 3, 49, 141 | 1,171 and 438 | 43 and 10 |
| Only their own | 17, 55, 70 and **43, 53, 64** | 13,731 and 10,997 | 290 and 355 |

**This setting caused the uneven sending.** The machine's load was about twice the seeders' own, so it replaced theirs, and viewers evened out the machines' busy time instead of their traffic. The fastest machine sent 146 MB/s with
0.40 busy cores. Without it, the rates follow the caps of 300 to 500 Mbit/s. On the 2-core machines, their standard deviation was 6 to 7% of the mean, against 8 to 9% with it.

The guess that even sending would remove the tail was wrong: it multiplied the skips by 12 to 25, because slow machines then send a full share. So the viewers' ranking and load balancing have no defect here, and are unchanged.

## The judgement

| difference | does it make a check easier? | decision |
| --- | --- | --- |
| Links that hide a late process from its viewers | **Yes.** 1 skip in four runs with them, and 258 in four without. The document's claim that no check became easier considered only the shifted delay. | Removed. |
| Viewers that skip every second poll | It needs those links, and saved 0.02 cores together with them. | Removed. |
| Seeders that advertise their machine's load | **Yes**, by a factor of 12 to 25 on saturated machines. `seed` would not do it: its estimate counts at most nine times its own 0.05 cores. | Removed, with `Server::set_min_utilization`. |
| Aligned polls | No, and they gained nothing. | Removed, with `EventLoop::align_polls`. |
| Jumbo datagrams, bursts of 49 packets, and one datagram for a request's copies | **They make the network cheaper than `seed` would find it**, but not the emulated links milder; see below. | Kept, because single packets would cost the tunnel 3.6 cores. The limit has the same datagrams. |
| A clock tolerance of 50 ms | By 50 ms. One run without it had no `live_edge` or `deadline` violation, but 17 of `replication`. The ten that the report lists are segments with too few holders at their publication. That compares times about 10 ms apart on different clocks. | Kept. One machine and the simulator check that order exactly. |
| Pings between the machines | No. They add traffic, and keep an overlay's links open as a real network's are. | Kept. |

The comparison of jumbo datagrams had 270 viewers on 20 machines, with a live delay of 1.7 s, so that the links decide the skips. It ran once in each mode.

| mode | skipped at 15% loss and 290 ms, of about 10,100 | at 4.3 Mbit/s, of about 5,160 |
| --- | --- | --- |
| Simulated, with bursts of 54 | 695 | 269 |
| Jumbo datagrams | 972 | 116 |
| `--max-packets-per-datagram 1` | 1,806 | 517 |

Single packets skipped twice as much, at 14,000 datagrams a second instead of 1,700. On loopback, where they cost nothing, [both modes skipped alike](density.md#jumbo-datagrams), so the difference is probably the tunnel's. **A result with jumbo datagrams therefore
says nothing about `seed` on a software network without segmentation offload.** Why the narrow links skipped less than in the simulator was not traced.

The links of one machine are harsher than a late `watch` process would find its own. A late worker reads a packet late, delivers it late and sends the next request late, and the bursts that it reads together queue in the emulated link.
Counting the delay from the kernel's timestamp in all of `lab` would correct part of that. It was not done, because it would make every real-time test milder.

The removed unit tests, `AbsorbsADriverDelayAndKeepsTheRoundTrip` and `MachineLoadTest`, covered only the removed code.

## The datagrams

Sent datagrams per viewer-second, from 21 to 25 s. Real processes on one machine: 800 viewers and 12 seeders of 38a0f955 as six hosts, with jumbo datagrams, counted at `sendmmsg`.

| kind | count | the least possible |
| --- | --- | --- |
| Bursts of 45 packets or more | 9.1 | 9.5 |
| Shorter bursts: urgent repairs, and the ends of segments | 2.3 | |
| Requests with jobs | 5.7 | 4, one for each sender |
| Polls after a lost request, and lone Statuses | 0.6 | |
| Probes and their Welcomes | 0.8 | |
| Replication | 0.5 | 0.2 |
| The seeders' inventories, uplink probes, heartbeats and revocation queries | 1.3 | |
| **Sum** | **20.3** | **13.7** |

The real machines of 2 cores had 19.6 in the same period, and 25 in the 7 s after the publisher kill. With 100 viewers each they had 22.5, because the seeders' own messages count twice. The earlier 27 was that of overloaded machines, through a takeover.
In the simulator, 1.65 of the requests are urgent repairs. Half of those keep the reserve for an outage of the home link, which [scheduler.md](scheduler.md) chose over their cost. A viewer wakes 27 times a second and schedules 18 times, for 11 bursts and 4 ranges.

## Attempts

| change | its own gain | decision |
| --- | --- | --- |
| Prefetch a viewer's paths, jobs and downloads before its scheduling pass | The viewers' process took 912, 962 and 901 µs per viewer-second instead of 974, 1,014 and 947, side by side on one core of one machine. That is 0.015 cores. The simulator took 3 to 4% less time in two runs. | Kept. Its reports have equal figures on `low_delay_worst_link`, 12 measured traces and 10 changing links. |
| No second read of a socket before a late timeout | 937, 1,006 and 930 µs in the same runs. | Dropped: the read keeps a paused process from timing out its senders. |
| Fewer copies of steps in the emulated link, and a prefetch of packet headers | 786, 885 and 776 µs instead of 788, 896 and 781. The profile had suggested 7%. | Dropped. |
| Ask one sender that lost none of a repair's packets, while six rounds remain | Simulated, one seed: 7.42 requests per viewer-second instead of 7.56. The guess was 0.42 fewer, which is how often a repair needs a second sender. | Dropped: 0.003 cores do not justify asking the senders that rank last. |
| Two or four viewer processes, for a larger share of a saturated machine | On 20 machines, one run each: 1,578 skips with one, 973 with two and 6,599 with four, at 1.30, 1.33 and 1.41 busy cores. Stolen time rose from 0.17 to 0.37 cores meanwhile. | Dropped. |
| Touch the workers' heaps before the start | A new huge page stops a process for 9 ms on these machines, and the viewers' process takes six at the takeover. Still, the same machines skipped 2,396 and 2,904 with it, and 1,464 and 1,919 without. | Dropped. |

## Test day with these settings

The runs of each block alternated on one set of machines. "Prototypes" is a trial merge of the unfinished backoff of a starved viewer, message budget and takeover changes, and no commit has that tree.

| machines | version | viewers each | skipped | `recovery` violations | busy cores | limit |
| --- | --- | --- | --- | --- | --- | --- |
| 20 of 2 cores | With the prefetch | 200 | 484 and 70, of about 187,000 | 18, 3 | 1.21, 1.19 | |
| | An early backoff, without the prefetch | 200 | 10 and 95 | 0, 8 | 1.20, 1.21 | |
| 40 of 2 cores | With the prefetch | 200 | 7,646, 6,846 and 6,844, of about 395,000 | 181, 149, 143 | 1.33, 1.30, 1.30 | |
| | Prototypes | 200 | 1,871, 3,948 and 3,102 | 55, 97, 91 | 1.32, 1.31, 1.30 | 0.77 |
| | Prototypes, afterwards | 150 | 55 and 213, of about 297,000 | 0, 6 | 1.10, 1.13 | |
| **32, with 3 cores for viewers** | **a47972ba**, which has the backoff | 200 | **0, 1 and 0, of about 312,000** | **none** | 1.42, 1.46, 1.44 | 0.84 |

There was no other violation. At most one machine of a run lacked 0.8 cores in some second, and the others had most of the skips. **0.8 available cores are too few on this network**: the limit alone is 0.77, and a machine needs 1.3 before the takeover.
Machines of 2 cores stop at about 1.45 busy cores, because their stolen time rises with their load. Most skips follow the takeover, whose backlog such a machine cannot drain. All runs together used 53 core-hours.

## What stands in the way of 1.2 times the limit

The first run on 20 machines, in cores of one machine from 20 to 60 s, and the bare load on the same machines:

| | test day | the limit | excess |
| --- | --- | --- | --- |
| The virtual machine's own network | 0.46 | 0.46 | 0 |
| The tunnel | 0.29 | 0.18 | 0.11 |
| System calls of viewers and seeders; the bare loop | 0.17 | 0.07 | 0.10 |
| Computing: viewers with their links and records | 0.18 | 0.04 | 0.14 |
| Computing: seeders | 0.06 | 0.02 | 0.04 |
| The supervisor and the sampler | 0.02 | 0.01 | 0.01 |
| **Busy** | **1.18** | **0.78** | **0.40** |

1.2 times the limit is 0.94, so 0.24 must go. The two loads give the tunnel a cost of 39 µs for a datagram and 1.2 ms for a MB. With an estimated 15 µs of system calls, one datagram per viewer-second costs 0.011 cores, and **all six that are
not strictly needed cost 0.07**. The estimate of 0.13 for 100 viewers was too high for these machines. Even the least number of datagrams would need all computing at its limit as well, which is a quarter of what it takes now.

That computing is flat. In a profile of the viewers' process on one machine, scheduling had 22%, the rest of the viewer 22%, the emulated link and the records about 22%, the comparison of packets 5%, and the kernel 25%. No function of Braidcast had over 3%.
The bare load also carries a tenth fewer bytes than any protocol could, because it has no headers, manifests, lost packets or replication. The limit was not raised for that.

## Does the backoff behind a shared queue help at full size?

On 500 machines, 27 whose tunnel queued datagrams for a second had 99% of the skips. The message budget and the queue backoff were written for that, but no such queue formed on 40 machines, so neither has met its cause.
Only 500 machines can say whether they help or harm. Sets of machines differ more than versions do, so one set runs 10a39a90 and then 853588a2, which lacks both.

Each version ran once, the newer first, on 498 machines of 3 cores and two of 8. That took 339 core-hours.

| | 10a39a90 | 853588a2 |
| --- | --- | --- |
| Skipped, of about 5,178,000 | 162,887 | 247,315 |
| Viewers that never started | 54 | 144 |
| `recovery` violations | 555 | 906 |
| `deadline` violations | **33** | 2 |
| Machines with 99% of the skips; 25 are in both sets | 45 | 47 |
| The worst tenth: datagrams sent a second, median round trip, segments played a second | 6,062; 0.29 s; 127 | 8,530; 0.88 s; 87 |
| Stolen cores: all machines, the worst tenth | 0.14; 0.49 | 0.14; 0.52 |
| Busy cores; their limit | 1.83; 1.14 | 1.84; 1.15 |

**They help, by about a third in this one pair, and test day still fails by a factor of 3,000.** The slow machines send as many datagrams as healthy ones now, instead of 45% more, but still receive the whole stream's bytes. An earlier set of machines
had skipped 143,789 without either change, so a comparison across sets would have shown a loss.

**The backoff probably costs late reports.** Ten of the 33 are listed, and all are of the segments just before the takeover, 1.3 to 11.6 s late. In the six records that I read, the viewer had heard of a segment only every few seconds, and had been sent
the new epoch's descriptor 1.5 to 5 s before its report. My guess is that it discards a Status that is so old, while the checker counts it. A round trip that rises in steps to between 2.5 and 5 s, with a takeover, gave no violation in six simulations of
each of three versions. The shared queue of `shared_queue_test.cpp` cannot show it, because its recorder sees a datagram before the queue. It is not traced further.
