# Viewers per seeder core

The first three sections predate the fair benchmark, and the rest replace their figures.

Figures are from real processes on one 32-core AMD EPYC virtual machine, with `bench/capacity.py` and `UDP_GRO`, unless
they say otherwise. The same binary varies by 25% between runs even when the machine is idle: the roofline alone gave
3,350 on one occasion and 4,550 to 5,010 on another.

## The steady state was set by the first design

The kernel charges about 9 us for a message and 0.3 us for a packet, so the protocol was designed around few, large
messages: packets that are the same for all viewers, one Status per burst, one request per sender and segment. That was
all in `baseline`, and nothing since has changed the steady state measurably. Alternating runs, 1,900 clean viewers:

| commit | viewers per core |
| --- | --- |
| `baseline` | 2,781, 2,591, 2,508 |
| 34c3018 | 2,602, 2,662, 2,399 |

A viewer-second costs 380 us, against 210 us for the bare send loop. User space is about 55 us of the difference. With a
core for each seeder, instead of six on one, the total is 325 us, so switching between processes is about 50. I attribute
the rest to receiving 4 requests and to colder caches, but did not measure it separately. The target of 80% of the
roofline is 260 us and is not met. Larger bursts would raise the absolute figure, but a round of 250 ms is what the
detection of a dead sender allows.

| attempt | result |
| --- | --- |
| Prefetching a connection and its jobs | 2,702 (2,648 to 2,762) against 2,326 (2,198 to 2,641), but user time was the same (0.10 to 0.14 of a core against 0.10 to 0.12). The difference is probably noise. Kept, unproven. |
| `sendfile` from a memfd into a corked UDP socket | 15.4 to 16.4 us per message of 26 packets, against 16.3 to 16.8 with a copy (busy machine). Dropped. |
| `vmsplice` and `splice`, with small and huge pages | 14.8 and 13.8 to 14.5 us. At most 15%, for two system calls per burst and pages that must outlive the send. Dropped. |
| `IP_PMTUDISC_DO` | 15.3 to 15.5 us. Within the noise. Dropped. |

I expected avoiding the copy to halve the cost, because this kernel also zeroes each page that it allocates. The cost is
in the number of messages instead.

## The top item was a collapse

The first run, with 2,000 viewers who joined within 0.2 s, skipped 99% of its segments on a core that carries more than
that. When all of a viewer's senders were late, it suspected each in turn, moved its jobs, and polled each every 60 ms.
Requests rose from 4 to about 50 per viewer-second, and receiving them kept the seeders late.

The benchmark now lets viewers join over 10 s, to measure the steady state. The collapse was reproduced separately, by
pausing all seeders for 300 ms. Four seeders with a core each, over loopback, one run per entry:

| viewers | skipped | with jobs held while all senders are silent |
| --- | --- | --- |
| 9,600 (73% of the cores) | 2,225 of 219,176, still saturated after 8 s | 622 of 219,689, recovering after 7 s |
| 12,000 | 32% | 23% |
| 18,000 | 50% | 45% |

Both columns already have admission by processor time: a thread above 85% gave new viewers no grant. That held the
18,000 to about half, but did not protect them. Refused viewers sent about 20 Hellos a second, and a Welcome costs as much
as a burst. The limit is now 80% with a slow decay, and a busy thread answers about 1,000 Hellos a second. I did not
repeat the table after that change. It has a cost: at 20,000 joins a second on top of 500 viewers, one thread used to
grant all of them and now grants 71 to 100%.

The collapse is reduced, not removed: one of three later runs at 62% load saturated and skipped 20%. Two causes remain. A
joining viewer costs about 28 lone Statuses, and twice the messages for 4 s. And a seeder's replication shares its
receive buffer with the requests, so it loses packets when that overflows.

## `load`

SHA-256 is 45% of its time and the kernel 18%. I did not share verified parts between viewers, which would remove most of
the former, because each viewer is meant to hash every byte. Gains are shares of the profile, since each is below the
noise of the total:

| change | before | after |
| --- | --- | --- |
| timers in an indexed heap instead of `std::multimap` | 3.6% (busy machine) | 0.5% |
| one clock reading per coalesced message | 1.4 to 1.5% | under 1.1% |
| prefetching a packet's destination while it is hashed | 2.7 to 3.3% in the copy | 1.9 to 2.5%, and 1.1 to 1.6% in the prefetch: no gain, removed |

The last two together changed 1,900 viewers' load from 1.7 to 1.8 cores to 1.6 to 1.7. It hosts 1,140 viewers per core.

## A fair benchmark

"2.4 times nginx" charged both servers for their clients' network stack, and gave nginx an OpenSSL without AVX-512. With
the method in docs/benchmarks.md, f2dcd1d is at 0.9. The processor matters as much: nginx is three times as fast on an EPYC Zen 5
as on a Zen 3, and a seeder is not. Both are 32-core virtual machines with Linux 7.3. The Zen 3 was idle. The Zen 5 had a load
average of 60 to 200, so differences below 20% may be noise there. No physical network card was measured.

One correction gained us something without making the product faster. The server core also ran the accounting of the viewers'
sockets, about 5 us per viewer-second. Since ce26626, neither Braidcast nor nginx pays for it.

## What each change gained

| change | viewers per core before | after | runs |
| --- | --- | --- | --- |
| One scheduler: 9.5 messages and 3 requests per viewer-second, from 16.5 and 4.2 | 5,600 | 6,350 | Zen 3, one each, not alternating; the host delayed the second |
| [`MSG_ZEROCOPY` in place of copies](send-backends.md) | 5,242 | 8,823 | Zen 3, one each, not alternating |
| Only polling every 4 ms instead of 1 | 5,428, 6,160, 5,467 | 5,652, 6,961, 6,520 | Zen 5, alternating |
| Only prefetching in batches, and a heap without branches | the same | 6,588, 5,215, 6,138 | the same |
| The last two together, 5007e46 | the same | 7,469, 6,563, 6,625 | the same |
| `IP_PMTUDISC_DO` and a heap in huge pages | 5,533 | 5,925 | Zen 5, one each. Huge pages alone gave 4,913 against 4,937 on `match` links. Dropped. |

The prefetch that the first section calls unproven did not exist: GCC had deleted the calls of a function that only prefetches. I
noticed because its batched version changed nothing in the profile. With it, user time fell from 53 to 39 us.

The longer interval is not used at the cap, or when a job for a shallow queue is due. What it costs, in three alternating
runs of 1,000 viewers:

| links | skipped at 1 ms | at 4 ms | Mbit/s per viewer |
| --- | --- | --- | --- |
| 10 to 30 Mbit/s, with queues of 5 to 60 ms | 17 of 59,839 | 19 of 59,800 | 4.25 and 4.25 |
| `match`, with a live delay of 2 s | 0 of 58,484 | 0 of 58,619 | 4.39 and 4.39 |

Both kinds of viewer took twice the messages of others, and those at 2 s sent 21 requests a second instead of 6.

## The budget

Microseconds per viewer-second with `MSG_ZEROCOPY`, from the least disturbed profile of each on Zen 5. The second predates ce26626.

| | clean | `match` |
| --- | --- | --- |
| user code, with the replication of six seeders | 29 | 38 |
| system call, route, UDP and IP, socket buffer | 22 | 28 |
| pinning, completions and copies | 19 | 26 |
| device, and freeing | 14 | 12 |
| the test host's BPF hook on UDP sends | 9 | 11 |
| receiving requests | 13 | 31 |
| wakeups, interrupts, other | 13 | 19 |
| **total** | 119 | 165 |
| roofline: `udp_burst_sender`, 8 messages and no requests | 65 | |
| target for the best backend | 93 | 140 |

The send path, at 64 us, is at the roofline. Three times nginx would leave 28 us for everything else, which takes 55. The
user profile is flat: the timer heap is a fifth of it, and nothing else a tenth. Neither the ring nor io_uring lowered the roofline.

## Result at f0eaa94

Medians and ranges of three alternating runs.

| viewers per core | idle Zen 3 | times nginx | busy Zen 5 | times nginx | target |
| --- | --- | --- | --- | --- | --- |
| nginx HTTPS, clean | 1,122 (1,097 to 1,201) | 1 | 3,584 (3,233 to 3,747) | 1 | |
| clean: e894853 | 2,989 (2,832 to 3,179) | 2.7 | 3,578 (2,598 to 3,627) | 1.0 | |
| clean: f2dcd1d | 2,782 (2,764 to 3,231) | 2.5 | 3,239 (2,917 to 3,289) | 0.9 | |
| clean: `zero-copy`, the default on a card | 8,261 (8,236 to 8,336) | 7.4 | 7,112 (5,148 to 7,554) | 2.0 | 2.0, and 3.0 for the best |
| clean: `auto`, the default on a veth | 6,192 (5,956 to 6,979) | 5.5 | 6,454 (6,104 to 8,305) | 1.8 | |
| clean: `ring` | 7,560 (one run) | 6.7 | 5,714 (5,096 to 6,734) | 1.6 | |
| `match`: e894853 | 2,150 (2,050 to 2,239) | 1.9 | 1,928 (1,617 to 2,373) | 0.54 | |
| `match`: f2dcd1d | | | 2,401 (2,058 to 2,934) | 0.67 | |
| `match`: `zero-copy` | 5,588 (5,266 to 6,049) | 5.0 | 6,295 (5,441 to 6,653) | 1.8 | 1.3, and 2.0 for the best |
| `match`: `auto` | | | 4,804 (2,471 to 5,306) | 1.3 | |
| `match`: `ring` | | | 4,888 (2,755 to 5,203) | 1.4 | |
| `match`, no offload: `zero-copy` | 1,984 (1,839 to 2,236) | 1.8 | 2,275 (2,190 to 2,286) | 0.63 | 0.6, and 0.65 for the best |

On Zen 3 the core was 63 to 87% busy, and f0eaa94 skipped 0 of 1,117,843 viewer-segments. On Zen 5, other processes took
up to half of the measured cores, and runs of every commit skipped, by up to 44%. The three clean
`zero-copy` runs skipped 2, 16,450 and 4 of about 115,000 each.

**Unexplained:** `load` counted 240 violations in one run without offload at a load average near 200, and 43 in an earlier run
whose host withheld half of the CPU time. My scripts kept only the totals, so I do not know which promise they concern. Pausing the
viewers, the seeders or the publisher in five runs reproduced none.

A later check imitated starvation: it stopped `load`, alone or with all servers, for 20 ms to 1.3 s at a time throughout 50 s with 200
viewers. One run of 0.2.0 had 1 violation and one of 0.3.0 had 23. All were `deadline`: skips that a stopped process reported over 1 s late. None was
`integrity`. That is the probable kind of the earlier ones, but it does not prove it.

## Lateness got worse

At 90% of the cap, while a neighbor is killed, the 99.9th percentile was 14 ms and is now 99 ms, with no skip in 74,133
viewer-segments. The target of 20 ms is missed. On a lightly loaded seeder it is 5 ms.

Bursts are now full, and a burst can leave only when its last part exists. Five of a segment's nine bursts therefore become due
within 350 ms, and the pool's message rate peaks at 1.9 times its mean. At 76% of a core, 13% of the packets were over 20 ms late.

I tried releasing each burst by the position of its last packet, one part later. On `match` links the peak fell to 1.3. On clean
links 0.02% of the packets were late at 70% of a core, but on `match` links 12% still were at 86%. It also spends 0.14 s of every
viewer's reserve for outages: the long outages of `link_outage` cost 2,925 segments instead of 2,815 (simulated, one seed). A
seeder's queue smooths the same peak only where that is needed, so I dropped it.

## Threads

With 2,000 viewers per thread on Zen 3, eight threads carry 7.6 to 8.1 times the viewers of one, by process time (1a0e35b). For a
fixed audience the 15% target is missed: 4,400 viewers take 0.68 cores with one thread per seeder, and 1.06 with four. Each of
the 24 threads spends about 2% of a core on waking with cold caches. Avoiding that needs longer delays, or steering viewers to fewer threads.

## A tenth of the match

Six seeders have a core each, and one is killed at the peak. Viewers are on `match` links, and the backend is `auto`.

| machine | commit | viewers | joining over | skipped |
| --- | --- | --- | --- | --- |
| Zen 5 | 23dde5a | 20,000 | 44 s | 0 of 860,580 |
| Zen 5 | f0eaa94 | 20,000 | 44 s | 1 of 860,860 |
| Zen 3 | f0eaa94 | 20,000 | 60 s | 2,440 of 1,019,748 |
| Zen 3 | f0eaa94 | 17,000 | 60 s | 0 of 869,166 |

On Zen 5 a seeder is 55% busy before the kill and over 90% after it. With all 32 cores busy, a viewer costs about a quarter more
than on one. Earlier attempts skipped 6 to 38%: with copies, with `MSG_ZEROCOPY`, whose receivers' copies took seven
more cores, and with joins over 24 s. A join costs about 45 extra requests.

`load` needs 18 cores for this, because its viewers now compare each packet with a verified copy instead of hashing it.
Delivering emulated packets up to 16 ms late saved another tenth, but distorts what viewers measure, and was dropped.
