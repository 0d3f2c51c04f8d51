# Where the time goes

## Question

Test day has never run as it is specified: 1,000 machines of one core, each with 200 viewers and three seeders. On those machines, how far is 0.4.0 from what the hardware allows, which
process or queue has the time, and why are the last machines last? One machine cannot answer that, because most of the cost was the network between machines, and it grew with their number.

A second question came from the runs: 0.3 cores belonged to no process that was sampled, also under the bare load. Whose are they? The bare load alone, on 24 machines, answered most of that.

## What ran

**This is half of test day. 1,000 machines were requested once and refused, because at most 500 were available.** Real virtual machines ran the unchanged 0.4.0 (6f054a34): 498 of one core, and two of 8 cores for
the publishers. They had 1,494 seeders, a seeder kill every second from 25.2 s, and a publisher kill at 35.6 s. Their speeds differ by up to a factor of 2, and their network is a user-space tunnel with an MTU of 60,000.
No machine was excluded or replaced, and all records arrived. The settings are those of `lab --hosts`, with its [jumbo datagrams and milder links](../docs/test-day.md#busy-machines).

The job ran once with 200 viewers on each machine. It collapsed before the first fault, so a second run with 100 each, and the same caps, shows the phases of a job that mostly works.
After each run, the machines exchanged their viewers' media rate in 58 kB datagrams without any protocol. That is the **bare load**.

## The table

| | 200 viewers each | 100 viewers each |
| --- | --- | --- |
| **Result** | | |
| Skipped | **4,208,083 of 4,993,081 (84%)** | **22,004 of 2,583,179 (0.85%)** |
| Viewers that never started | 16,388 of 99,600 | 0 of 49,800 |
| Violations | 715,889 `deadline`, 5,809 `recovery`, 2 `live_edge` | 151 `recovery`, 1 `live_edge` |
| Machines with skips, of 498 | 498 | 304 |
| **Cost and [limit](#the-limit), in cores of one machine** | | |
| The bare load | 0.60 | 0.41 |
| The limit | **0.66** | **0.44** |
| What a saturated machine gets | 0.66 | 0.66 |
| Used | 0.67, to play 5% of the segments | **0.66: 1.5 times the limit** |
| Needed to play all of them | about 1.1, an estimate: 1.7 times the limit | |
| **Phases: when half, 90% and the last of the machines had finished, in s** | | |
| Start: its seeders hold the first segment, which ends at 1 s | 1.12, 1.14, 1.19 | 1.11, 1.13, 1.18 |
| Joins, which begin until 20 s: all of its viewers play | never; only 36 machines finished | 22.9, 23.9, 28.0 |
| Steady play: its first skip, where later is better | 12, 15, 18 | 39, never, never |
| Seeder kills: its slowest failover, from the kill | 2.80, 6.35, 20.4 | 0.62, 1.07, 2.31 |
| Takeover: the successor publishes, from the kill | 0.97 | 0.63 |
| Takeover: its seeders hold that segment, from the kill | 1.68, 1.81, 8.71 | 0.76, 0.82, 0.99 |
| Takeover: its skips have ended, from the kill | never, on any machine | **4, 16, never** (14 machines) |
| End, planned for 66 s: its workers have exited | 66.1, 66.1, 67.0 | 66.0, 66.1, 66.3 |
| **Single operations: the median and the 99th percentile, in s** | | |
| A segment, from its publication to a seeder (88,900 in each run) | 0.22, 1.09 | 0.06, 0.23 |
| A join, until the first played segment | 3.74, never | 1.99, 3.84 |
| A failover, from the kill to the request elsewhere (1,381 and 738) | 1.57, 8.68 | 0.56, 1.52 |
| A round trip between two machines' kernels (79,700); 0.00, 0.02 before the stream | 0.04, 0.77 | 0.02, 0.16 |
| **A machine's core from 20 to 60 s: the mean of the first 90%, and of the last 10%** | | |
| Computing: viewers | 0.04, 0.03 | 0.08, 0.07 |
| Computing: seeders | 0.03, 0.03 | 0.03, 0.03 |
| Computing: `lab`'s supervisor and the sampler | 0.01, 0.01 | 0.01, 0.01 |
| Sending and receiving: viewers' kernel time | 0.03, 0.02 | 0.04, 0.04 |
| Sending and receiving: seeders' kernel time | 0.05, 0.05 | 0.05, 0.05 |
| Sending and receiving: the tunnel | **0.21, 0.22** | **0.18, 0.19** |
| The remainder, [mostly the virtual machine's network](#the-remainder) | **0.29, 0.31** | **0.27, 0.27** |
| Waiting for the disk | 0.00, 0.00 | 0.00, 0.00 |
| Stolen | **0.34, 0.33** | **0.25, 0.28** |
| Idle: waiting for a datagram or the next poll | 0.00, 0.00 | 0.09, 0.07 |
| **Waiting for that core, in s per s, for the same machines** | | |
| The viewers' process | **0.86, 0.89** | 0.60, 0.67 |
| Its three seeders together | 2.07, 2.32 | 1.25, 1.44 |
| The tunnel, which has a higher priority | 0.14, 0.14 | 0.10, 0.11 |
| **Why the last were last: the first 90%, the last 10% and the last 1%** | | |
| Segments that a machine missed | 8,220, 8,851, 8,987 | 7, 381, 1,010 |
| A slower machine? CPU time of a fixed computation, ms | 11.2, 11.9, 12.0 | 11.4, 11.0, 11.4 |
| Less CPU time? Stolen cores | 0.34, 0.33, 0.33 | 0.25, 0.28, 0.29 |
| More work? MB/s sent from 20 to 25 s, before any fault | 34, 30, 26 | **57, 71, 89** |
| A fault? Share of the machines with a killed seeder | 0.06, 0.12, 0.20 | 0.07, 0.06, 0.00 |
| Waiting for others? Median round trip, s | 0.04, 0.04, 0.05 | 0.02, 0.03, 0.03 |
| Longest delay of a worker process, s | 3.5, 4.9, 5.5 | 0.35, 0.52, 0.53 |
| **Traffic that a machine received from 20 to 60 s** | | |
| MB/s; of those, played | **31; 5** | 57; 50 |
| Datagrams a second; under the bare load | **5,019; 1,720** | **2,679; 868** |

The machines are ranked by their missed segments. The failovers are those in which a viewer reassigned packets, on the machines that had one. The records have no time at which a viewer completed a segment, so that
duration is missing. The publishers' machines used under 0.4 of their cores in the sampled processes, and every segment was published.

### The limit

A live job cannot end early, so its limit is CPU time. It is the bare load, measured on the same machines 20 s after the stream, and 0.3 ms for each viewer-second. Of that, 0.2 ms are the viewer's work beyond copies and system
calls in [density.md](density.md#the-roofline-of-a-hosted-viewer), and 0.1 ms are the same messages at the seeder. The bare loop's interpreter, 0.02 cores, stands in for the 5% that the viewers' links lose. The bare load
delivered 99.3% and 99.8% of its rate.

**A machine of one core gets two thirds of it.** With no idle time, 80% of the machines were busy for 0.656 to 0.678 cores, and none for over 0.71. Before the stream, the median machine had lost only 0.02. Stolen time that is so
even, and that follows the machine's own load, is probably the host's work for that machine's traffic, and not other tenants. That cannot be observed from inside.

So **at 200 viewers the limit equals what the machine gets**, and leaves nothing for a takeover. The guess that stolen time singles out a few bad machines, as it did with 2 cores, was wrong: no machine had 0.8 cores available in
every second, in either run. A target for only such machines would check nothing here.

The estimate of 1.1 cores doubles the traffic and the computing of the second run. It uses a fit to the four measured loads: 0.2 cores at any load, 2.8 ms for each MB, and 60 to 80 µs for each datagram that is sent and received.
Machines of 2 cores [used 1.0 to 1.2](test-day.md).

### The remainder

The sampler of these runs read only Braidcast's processes and the tunnel. The remainder is nearly all kernel time, and was 0.35 cores under the full bare load, where Braidcast does not run. On 24 other machines, that load cost the
virtual machine's init process about 0.17 cores and a kernel worker 0.06, in addition to the tunnel. Arriving media does not appear on the network card's counters, so these two presumably carry it. The other 0.1 cores on 500 machines are
not explained. The sampler now reads every process.

### Why the last were last

- **With 200 viewers there is no tail: all machines are saturated.** Their idle time ended at about 10 s, with half of the audience. Traffic peaked at 57 MB/s at 13 s and then fell to 31, while datagrams rose from 3,400 to 5,000 a second.
  The mean datagram shrank from 17 to 6 kB, and 84% of the received bytes were never played. The viewers' process got 0.06 cores, about half of what it got for 100 viewers, because the network's work comes first. The queue is in front of
  that process and not in the network, which lost under 0.01% of the bytes and had a median round trip of 40 ms.
- **With 100 viewers the last machines had more work.** A tenth of the machines had 86% of the missed segments. They were no slower and had no more faults, but their seeders sent up to 1.6 times as much as the others, already before the first fault.
  Why viewers preferred those seeders was not traced.
- **The takeover turns a short pause into a long overload.** It raised the datagrams by 15%, on machines with 0.12 idle cores. Skips rose from about 40 to 2,116 a second, and were still at 250 after 20 s. 94% of that run's skips came after it.
- The three `live_edge` violations are segments that were handed over 72 to 95 ms after their deadline. They were not traced. The first `deadline` violation is a skip that was reported 1.4 s late.

In the first run, `perf` sampled the viewers and seeders of ten machines at 99 Hz for 30 s. Of 5,359 samples, 62% were in the kernel. The largest item was the switch between tasks, with 17%, which probably includes stolen time, and then the copy with its checksum, with 5%.
No function of Braidcast had over 1%.

## The loss of a site (simulated)

**These figures are simulated**, with 0.4.0 and fresh seeds. 12,000 viewers, 90% of them browsers, use 48 seeders of 0.4 cores in four sites. A fifth of them switch streams from 24 to 34 s, and one site fails at 28.4 s with the active publishers.
The limit of the saturation is the 4.3 s that a pool at 86% needs to drain the takeover's backlog of 0.6 s.

| seed | skipped, of about 398,000 | `not_started` among them | `recovery` violations | never started | seconds above 95% CPU | switch: median, p99, in s | messages to seeders per viewer-second: before, peak |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2701 | 1,812 | 692 | 136 | 16 | 11 | 3.3, 13.7 | 6.6, 25.4 |
| 2702 | 63 | 54 | 0 | 0 | 5 | 2.1, 5.5 | 6.5, 24.4 |
| 2703 | 209 | 162 | 9 | 1 | 6 | 2.3, 6.5 | 6.5, 24.8 |

The seeders are computing throughout, and the viewers that start last are those that switch. Seed 2701 skipped over three times as much as the worst of five earlier seeds.

## What to speed up first

The machines were busy, so each must get less to do.

1. **Send fewer and fuller datagrams.** Sending and receiving, with the remainder, take 82% of the busy time at 100 viewers, and Braidcast's own computing 16%. A viewer costs 27 datagrams a second in each direction, where its bytes fit in 9 or 10.
   The difference is about 0.13 of the 0.22 cores above the limit. Not all of it can go: four senders with a burst every 250 ms need 16.
2. **Make an overloaded viewer ask for less, and for nothing that it cannot play.** At 200 viewers, the machines could have served about half of them, and served 5%. The same feedback probably prolongs the takeover at 100. The bound must
   react to the viewer's own lateness, since the network's round trip hardly rose. It also has to cover the fourfold rise of messages in the simulated takeover.
3. **Even out what the machines send.** That is the tail at 100 viewers.
4. **Optimize the viewers' and seeders' code last.** All of it is 0.11 cores at 100 viewers.

Even all four cannot be expected to pass 200 viewers on these machines, whose limit is all that they have. They can approach 150 each, where the limit is 0.55. A pass at 200 needs a second core or a cheaper network.

## Repeating it

[docs/test-day.md](../docs/test-day.md#measuring-where-the-time-goes) has the commands. `bench/summarize_test_day.py` prints the measured rows above for one run, and also the split of the time in each phase. For the second run, the viewers' `count` in
the bundle's scenario was 100000, and the options were `--load-mbps 400` and, for `lab`, `--poll-interval-ms 8`. The simulated rows are from `braidcast sim bench/large_pool_86_percent.toml --seed N --report FILE`, which takes 4 minutes and 1.4 GiB on one core.

A rehearsal on four machines found that the sampler missed the workers, which rename themselves. Everything together used 119 core-hours, of which the start of the 500 machines took 53.

## The second table

The question for 500 machines: three cores passed with 30 machines, but a machine's cost grows with their number. Does test day pass at the largest size available, and where does the time go there?

**It does not pass.** Commit f941a1e9 ran once with the defaults, on 498 real virtual machines of 3 cores and two of 8: half of test day, with 99,600 viewers. 1,000 machines were not requested again. No machine was excluded or replaced, and all records
arrived. **The machines and `lab`'s settings differ from the first table's**: three cores instead of one, and [harder links and no advertised machine load](test-day-settings.md#the-judgement). The columns therefore do not measure the changes' gain.
That commit has the backoff of a starved viewer and the fix for pauses, but no [message budget](message-budget.md).

| measure | result | target |
| --- | --- | --- |
| Skips and violations on the machines with 0.8 cores available in every second | **143,789 of 5,181,164 (2.8%), 622 `recovery`, 9 `deadline`.** All 498 qualify, with at least 1.14 cores, so there are no others. | 1e-5, none |
| Busy cores of such a machine | **1.80, against a limit of 1.14: 1.58 times** | 1.2 times |

| | 0.4.0, one core | f941a1e9, 3 cores |
| --- | --- | --- |
| **Result, with 200 viewers each** | | |
| Skipped | 4,208,083 of 4,993,081 (84%) | **143,789 of 5,181,164 (2.8%)** |
| Viewers that never started, of 99,600 | 16,388 | 161, on 6 machines |
| Violations | 715,889 `deadline`, 5,809 `recovery`, 2 `live_edge` | 9 `deadline`, 622 `recovery` |
| Machines with skips, of 498 | 498 | 98 |
| **Cost and [limit](#the-limit), in cores of one machine** | | |
| The bare load | 0.60 | 1.08 |
| The limit | 0.66 | **1.14** |
| What a saturated machine gets | 0.66 | about 1.75, with 0.66 still idle |
| Used | 0.67, to play 5% of the segments | **1.80: 1.58 times the limit** |
| **Phases: when half, 90% and the last of the machines had finished, in s** | | |
| Start: its seeders hold the first segment, which ends at 1 s | 1.12, 1.14, 1.19 | 1.06, 1.08, 1.15 |
| Joins, which begin until 20 s: all of its viewers play | never | 22.8, 22.8, never (6 machines) |
| Steady play: its first skip, where later is better | 12, 15, 18 | never, on 400 machines; 9 on the earliest |
| Seeder kills: its slowest failover, from the kill | 2.80, 6.35, 20.4 | 0.59, 1.12, 5.30 |
| Takeover: the successor publishes, from the kill | 0.97 | 0.46 |
| Takeover: its seeders hold that segment, from the kill | 1.68, 1.81, 8.71 | 0.55, 0.58, never (1 machine) |
| Takeover: its skips have ended, from the kill | never | **0, 9, never** (24 machines) |
| End, planned for 66 s: its workers have exited | 66.1, 66.1, 67.0 | 66.1, 66.1, 66.5 |
| **Single operations: the median and the 99th percentile, in s** | | |
| A segment, from its publication to a seeder | 0.22, 1.09 | less than the clocks' error, 5.37; 181 of 88,890 never arrived |
| A join, until the first played segment | 3.74, never | 1.74, 3.63 |
| A failover, from the kill to the request elsewhere (1,381 and 1,502) | 1.57, 8.68 | 0.49, 2.77 |
| A round trip between two machines' kernels | 0.04, 0.77 | 0.01, **13.2**; 0.00, 0.01 before the stream |
| **A machine's cores from 20 to 60 s: the mean of the first 90%, and of the last 10%** | | |
| Computing: viewers | 0.04, 0.03 | 0.22, 0.31 |
| Computing: seeders | 0.03, 0.03 | 0.08, 0.08 |
| Computing: `lab`'s supervisor and the sampler | 0.01, 0.01 | 0.04, 0.05 |
| Sending and receiving: viewers' kernel time | 0.03, 0.02 | 0.08, 0.15 |
| Sending and receiving: seeders' kernel time | 0.05, 0.05 | 0.10, 0.09 |
| Sending and receiving: the tunnel | 0.21, 0.22 | **0.41, 0.45** |
| The remainder: the virtual machine's init process and kernel workers | 0.29, 0.31 | **0.86, 0.71** |
| Waiting for the disk | 0.00, 0.00 | 0.00, 0.00 |
| Stolen | 0.34, 0.33 | **0.08, 0.45** |
| Idle: waiting for a datagram or the next poll | 0.00, 0.00 | 1.12, 0.71 |
| **Waiting for a core, in s per s, for the same machines** | | |
| The viewers' process | 0.86, 0.89 | 0.12, 0.25 |
| Its three seeders together | 2.07, 2.32 | 0.20, 0.42 |
| The tunnel | 0.14, 0.14 | 0.09, 0.10 |
| **Why the last were last: the first 90%, the last 10% and the last 1%** | | |
| Segments that a machine missed | 8,220, 8,851, 8,987 | 0.5, 2,860, 8,343 |
| A slower machine? CPU time of a fixed computation, ms | 11.2, 11.9, 12.0 | 14.6, 15.6, 17.4 |
| Less CPU time? Stolen cores | 0.34, 0.33, 0.33 | **0.08, 0.45, 0.81** |
| More work? MB/s sent from 20 to 25 s, before any fault | 34, 30, 26 | 122, 85, 7 |
| A fault? Share of the machines with a killed seeder | 0.06, 0.12, 0.20 | 0.06, 0.10, 0.20 |
| Waiting for others? Median round trip, s | 0.04, 0.04, 0.05 | **0.01, 0.09, 2.62** |
| Longest delay of a worker process, s | 3.5, 4.9, 5.5 | 0.06, 0.15, 0.16 |
| **Traffic that a machine received from 20 to 60 s** | | |
| MB/s; of those, played | 31; 5 | 114; 98 |
| Datagrams a second; under the bare load | 5,019; 1,720 | 5,504; 1,726 |

### What stands in the way

**1. A queue in a machine's network, which its viewers then keep full.** 27 machines skipped over 1,000 segments each, and had 99% of the missed ones. 15 of them began to skip before the first fault.

| mean from 20 to 60 s | those 27 | the other 471 |
| --- | --- | --- |
| Missed segments in the whole run | 141,477 of 277,669 | 1,747 of 4,902,930 (3.6e-4) |
| Stolen cores; under the bare load | **0.58; 0.57** | 0.09; 0.08 |
| Idle cores | 0.66 | 1.11 |
| The viewers' process: cores, and its wait for one in s per s | 0.53, 0.24 | 0.30, 0.12 |
| Median round trip between kernels, s; under the bare load | **0.94; 0.005** | 0.007; 0.003 |
| Datagrams sent a second; MB/s sent | **8,376; 28** | 5,430; 119 |
| MB/s received; of those, played | **119; 40** | 114; 102 |

These machines lose as much time under the bare load, of which they still received 97%, with a short round trip. So they can carry the media's bytes, but not with test day's datagrams and computing. Their seeders give up most of their traffic, yet they
send half as many datagrams again as the others, and their viewers keep fetching the whole rate to play a third of it. That fits the [rise of requests at a long round trip](message-budget.md), which is still unbounded; the samples do not count requests.

The backoff of a starved viewer did not relieve them. It reacts to the lateness of the viewer's own process, and no worker was ever over 0.43 s late. The first table's conclusion, that the queue is in front of that process and not in the network, does not hold with
three cores. No socket or interface dropped a datagram. Which stage of the software network holds the queue was not measured. **The next change should bound a viewer's messages, and make it omit segments that a long round trip will make late.**

**2. The takeover still costs the other machines their target.** They skip 3.6e-4, and three quarters of that in the 10 s after the publisher kill. The datagrams of all machines rise by 44% for 7 s, from 5,143 to 7,419 a second. Some of those skips may be due
to the 27 machines' seeders, which one run cannot separate.

**3. Available cores do not identify a machine that can pass.** Of the 433 that had at least 2.5 in every second, 57 skipped, and together they missed 11,619 of 4,507,629 segments. The guess from 30 machines, that three cores are enough, was wrong: the limit rose from 0.84 to
1.14, and 25 of the 498 had over 0.4 cores stolen. That run also had an earlier commit, so a regression is not excluded.

**4. For 1.2 times the limit, 0.43 of the 1.80 cores must go.** The excess over the limit is 0.30 in the tunnel and the virtual machine's network, 0.11 in system calls, 0.19 in the viewers' computing and 0.06 in the seeders'. The first two follow the
datagrams, of which there are 3.2 times as many as in the bare load. [test-day-settings.md](test-day-settings.md#what-stands-in-the-way-of-12-times-the-limit) shows that fewer datagrams alone cannot close that gap.

The run used 250 core-hours, of which the start of the machines took 140. It was not repeated, because it misses the target by a factor of 2,800.

## The request bound and the queue backoff on real machines

The question: the second table's run skipped 2.8%, and 99% of that was on 27 machines whose software network queued datagrams for a second. Since then the viewer has a [bound on its requests](message-budget.md) (a2c74264) and a
[backoff behind a shared queue](bugs/shared-queue-collapse.md) (a5434347), and the seeders have changed. Does that help on real machines, and does it cost anything? One machine cannot answer that, because the queue is in the
machines' network. The smallest cluster that saturates, 38 machines of 2 cores, runs the old and the new version alternately. 500 machines follow only if the new one is clearly better there.

**No gain was measured, and a cost is not excluded.** The new version skipped 24% more, which is within the runs' variation. These machines never had the long queue, so **whether the changes cure the 27 machines is still unknown.**
500 machines were not requested, and the second table remains the latest at that size.

### The comparison

Real virtual machines: 38 of 2 cores with 200 viewers each, and two of 8 cores. The old version is 853588a2 and the new one 68370863, whose backoff does not yet [wait for a skip](bugs/shared-queue-collapse.md#an-upload-at-home-caused-backoffs).
All runs used the same machines, 80 s apart, and no machine or run was excluded. Three pairs were planned. Stolen time rose with each of those six runs, and the new version was always second, so three more pairs followed in the other order.

Each cell has the old version and then the new one. A run has 394,727 to 396,858 viewer-segments, every viewer started, and `recovery` was the only violation.

| seed | first | skipped | `recovery` | skips reported before the takeover | joins of over 5 s | stolen cores |
| --- | --- | --- | --- | --- | --- | --- |
| 19 | old | 613; 1,167 | 25; 32 | 0; 14 | 0; 2 | 0.08; 0.10 |
| 5802 | old | 1,080; 1,010 | 69; 58 | 15; 1 | 1; 0 | 0.10; 0.12 |
| 5803 | old | 1,338; 2,173 | 69; 76 | 1; 477 | 0; 10 | 0.14; 0.15 |
| 5804 | new | 1,148; 1,368 | 71; 55 | 8; 31 | 0; 5 | 0.12; 0.15 |
| 5805 | new | 2,325; 2,012 | 89; 71 | 2; 28 | 0; 13 | 0.13; 0.12 |
| 5806 | new | 785; 1,317 | 40; 63 | 1; 70 | 0; 15 | 0.16; 0.13 |
| **All** | | **7,289 of 2,374,902; 9,047 of 2,374,464** | **363; 355** | **27; 621** | **1; 45**, of 45,600 | |

The six differences give a 95% interval from 13% fewer skips to 61% more.

| mean of the six runs, for one machine from 20 to 60 s | old | new |
| --- | --- | --- |
| Busy cores; the limit is 0.72, from one bare load | 1.23 | 1.23 |
| Cores of the viewers' process | 0.268 | 0.272 |
| Datagrams received a second | 4,443 | 4,410 |

**The guess that a saturated small cluster shows the large one's failure was wrong.** No machine's median round trip exceeded 31 ms in any run, against 940 ms on the 27 machines, and only single probes took up to 1.1 s. With 2 cores, the viewers' process
becomes late first, by up to 0.54 s. Four fifths of the skips are `late`, which is the backoff of a starved viewer, and only 63 and 100 are `congestion`. The queue backoff is disabled while a viewer's own process is saturated.

Over nine tenths of both versions' skips follow the takeover, which raises the datagrams by 22 to 53% for 7 s. The request bound does not lower that peak. That is what stands in the way on these machines.

### A suspected cost: joins on a saturated machine

The new version had slow joins in five runs, and the old one in one. They began after 16 s, on three machines, and one machine had 34 of the 45. One machine in one run had 434 of the 621 early skips, with 0.6 stolen cores.

It did not repeat with a controlled shortage. On real processes on one busy machine, 200 viewers joined within 20 s under a CPU quota, where they use 0.26 cores without one. Both versions ran at the same time, for 35 s, with seeds 5811 to 5816.

| quota, cores | skipped, of about 31,000 | the worst run | `not_started` among them |
| --- | --- | --- | --- |
| 0.18 | 160; 191 | 79; 81 | 43; 33 |
| 0.15 | 2,387; 1,533 | 941; 765 | 497; 507 |
| 0.12 | 5,439; 5,565 | 1,203; 1,392 | 1,321; 1,020 |

The old version also had 10 slow joins in the pair below, 8 of them on machines without a cap. The difference may therefore only show which machines saturated before the last joins. It is neither confirmed nor traced to a commit.

### A rate cap does not make the queue

In one more pair, with seed 5807, the networks of two machines were capped at 750 and 850 Mbit/s in each direction, where a machine receives about 900. Their round trips stayed under 0.15 s until the takeover, so this did not test the backoff either.
The two machines skipped 198 and 4 with the old version, and 379 and 33 with the new one. All machines skipped 1,482 of 395,472 and 1,852 of 395,537, with 57 and 78 `recovery` violations and 10 and 16 slow joins. One pair proves nothing, but it is again no gain.

The long queue has appeared only on machines of 3 cores with much stolen time, which were 5% of 498. A next comparison needs enough such machines to include several, and both versions on the same ones. These 14 runs used 35 core-hours.
