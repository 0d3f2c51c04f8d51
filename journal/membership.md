# Membership

## Problem

Viewers learn their candidates from seeders. Each seeder therefore needs a sample of the pool that is unbiased, fresh and
of bounded size, and the total traffic may grow only linearly with the pool.

## Options

Only the last was built. The others' figures are arithmetic for 3,000 seeders and 94-byte records.

| option | steady traffic | a dead member leaves | drawback |
| --- | --- | --- | --- |
| full list at each seeder | none; 846 MB to fill | at once | quadratic |
| ten random records in each reply, which expire | 23 Mbit/s | after the expiry, over 13 s for a table of 128 | records must be signed again, and must not expire while the publisher is down |
| gossip between seeders | similar, spread out | after the expiry | a liar biases the sample; the same expiry problem |
| **one member from each of 128 buckets, sent on change** | none; 36 MB to fill | at the next heartbeat | the publisher keeps the directory |

A join or a failure changes one bucket, and so costs one record for each seeder. A table is a uniform sample, and the
server weights it by cap when it answers a viewer; weighting both would square the weights. With 3,000 members, every
member is in 128 plus or minus 55 tables (`MemberDirectoryTest`).

A pool of a few very large seeders among thousands of small ones is the weak case: most tables then hold no large one,
and the large ones are offered less often than their caps deserve.

## Details that mattered

- A publisher that is cut off sees every seeder fail. It removes nobody until it hears a seeder again, or the first to
  return would be told that the pool is empty.
- A new publisher's directory starts empty, so a seeder keeps its old table beside the new one for 3 s.
- The reply sets the heartbeat interval. That paces the filling of all tables at 15% of the publisher's cap without a
  queue, and lets the seeders of a large pool that are not fed slow down to one heartbeat a second.
- Looking each peer up in the table on every part took 5% of the simulator's time with 3,000 seeders. Senders are now
  assessed only on a timer and on a reply.

## Control load in a large pool

3,000 seeders saturated a publisher on real machines. The suspect was the repetition of heartbeats without backoff.
`bench/large_pool.py --busy-loops 4`, which leaves the publisher a fifth of a core, reproduced the collapse, although the
steady state needs only 0.12 to 0.15 cores. A heartbeat carries no signature: sending was 44% of the steady profile, and
wakeups 17%.

| step, one run each at a fifth of a core | published in the first 15 s |
| --- | --- |
| before | 0 |
| Backoff, a random phase, paging by the queueing delay, a limit on relays | 0 |
| Also the first two causes below, and no relays while every publisher answers | 14 |

Backoff alone was the wrong guess. Counters in the publisher showed three more causes:

- **The runtime starved the node's timeouts.** A timeout that ran 5 ms after the last poll first read up to 32,768
  datagrams. Under overload every timeout did, so media left once in 2.7 s. Catching up now ends after 100 ms, and is not
  tried again until the socket has been empty.
- **Each late reply released another heartbeat**, so every repetition kept circulating in the queue: 12,000 heartbeats a
  second at a round trip of 1.2 s. The two copies of each acknowledgement added to them.
- **After a pause, 18,000 stale heartbeats were answered**, which took 3 s at an eighth of a core.

The second and third rows changed several things at once, so their separate gains are unknown. The publisher also polls
once a millisecond now, and keeps its fed seeders through its own silence.

Real processes on one busy 32-core machine, three alternating runs each. Rates are messages a second, and a phase lasts
15 s. After the pause, the segments of those 5 s are published too.

| whole core | received, mean | received, peak | sent, mean | cores | published |
| --- | --- | --- | --- | --- | --- |
| start, before | 6,878 to 6,973 | 19,837 to 21,026 | 8,470 to 8,620 | 0.26 | 14 |
| start, after | 6,664 to 6,758 | 15,602 to 15,608 | 8,296 to 8,514 | 0.20 to 0.24 | 14 |
| steady, before | 3,810 to 3,868 | 3,951 to 3,977 | 5,734 to 6,057 | 0.23 to 0.25 | 15 |
| steady, after | 3,809 to 3,928 | 3,968 to 4,014 | 5,590 to 6,002 | 0.18 to 0.20 | 15 |
| during the pause, before | 12,730 to 13,881 | 16,952 to 20,288 | | | |
| during the pause, after | 5,098 to 5,593 | 9,634 to 11,528 | | | |
| continued, before | 4,405 to 6,451 | 12,893 to 13,987 | 8,684 to 10,526 | 0.34 to 0.38 | 19 to 20 |
| continued, after | 4,093 to 4,239 | 7,168 to 8,297 | 6,559 to 6,911 | 0.20 to 0.21 | 20 |
| restarted, before | 6,225 to 6,338 | 12,917 to 15,936 | 7,828 to 7,917 | 0.26 to 0.28 | 13 |
| restarted, after | 4,249 to 4,632 | 7,597 to 8,550 | 5,812 to 6,127 | 0.20 to 0.21 | 13 |

| published with a fifth of a core | start | steady | continued | restarted |
| --- | --- | --- | --- | --- |
| before | 0, 0, 0 | 0, 0, 6 | 0, 0, 16 | 0, 0, 13 |
| after | 14, 14, 14 | 15, 15, 15 | 20, 20, 20 | 13, 13, 13 |

In the simulator, with `LargePoolTest` changed to 3,000 seeders and a queue of 18,000 datagrams:

| time per datagram | before | after |
| --- | --- | --- |
| 1 us, one seed: control messages a second when steady, at the start, in a pause, after a restart | 3,377; 21,073; 41,702; 26,264 | 3,377; 18,736; 11,641; 17,956 |
| 120 us, three seeds | Nothing is published, at 12,000 messages a second. | Publication resumes 2 s after the pause, and 2.7 to 2.9 s after the restart. |
| 200 us, at which the steady state takes about 80% of the publisher, one seed | not run | Nothing is published before the fault, or within 15 s after the pause. After the restart it takes 4.2 s. |

The last row is the limit: the queue drains only with the capacity that the steady state leaves. Longer intervals under
overload would lower it, but would delay failure detection and takeover, and were not built. A standby of 300 seeders
took over after 0.74 to 0.93 s in 24 seeds, against 0.66 to 1.54 s before, for at most 2 segments in both.

## 15,000 seeders

I expected the heartbeats to saturate the publisher. They did not: with `bench/large_pool.py --seeders 15000`, on real
processes, it published every segment with 0.42 cores. Three things grew with the pool.

| finding | change |
| --- | --- |
| Scans of the registry every 50 ms took about 30% of the publisher's time, and 43% of the standby's. | Reports are counted as they change, and scans are 16 us apart for each seeder. |
| A new publisher sends each seeder one page a second, 16 in all, but seeders dropped their old table after 3 s. All would then have known the same quarter of the pool. Found by reading. | The old table stays until 3 s after the last page. |
| In `scenarios/pool_15k.toml`, the first commit came 1.2 s after the takeover, and 1,000 viewers skipped 162 segments. The fed seeders' requests queued behind the heartbeats that the new epoch caused, each with four relayed copies. | Seeders relay nothing in an epoch's first second, and those at the slow interval get no notice: their peers tell them. |

Pacing the notices at 25,600 a second was the first attempt, and that run had it. A smaller analog, with 2,000 seeders and
0.14 of a core, took 764 ms to its first commit with paced notices, 556 ms without relays, and 417 ms without notices too.
With 1,000 seeders and a whole core, the first segment spreads 50 ms later without them.

One run each on a busy machine: the active publisher then took 0.34 cores instead of 0.40, and the standby 0.24 instead of
0.42. The rest is the kernel's, for one reply a second to each seeder, so one core ends at about 40,000 seeders by
extrapolation. Seeders that start before any publisher send 200,000 heartbeats a second to the two, which fills a core and
delayed the first commit to 2.0 s.
