# A CPU for the simulator

Real seeders collapsed when demand passed their CPU, and the simulator could not show it, because its nodes took no time.
All figures are simulated unless they say otherwise.

## The model

A server with `cpu_cores` runs the real loop's schedule: at most once per millisecond it reads a bounded number of
datagrams, then runs its timers. Each step advances the node's clock by its cost, and a burst leaves when the CPU has
reached it. Nothing is shared between hosts, so the result stays independent of the thread count.

| cost | value | source, on real processes |
| --- | --- | --- |
| sent message | 12 us | 9 us in the kernel ([seeder-cost.md](seeder-cost.md)), and 55 us of user code per viewer-second over 17 messages |
| media packet | 0.3 us | the same entry |
| received datagram | 5 us | 59 to 78 us of receive path for 14 requests, in a profile on lossy links |
| Hello, in addition | 3 us | 2.4 to 2.7 us in a loop over `Server::receive_datagram`, three runs |
| receive buffer | 20,000 datagrams | a socket with `SO_RCVBUF` of 8 MiB held 20,164 of 80 bytes, and 7,281 of 1,232 |

| viewers per core, six seeders on one | model | real processes |
| --- | --- | --- |
| clean links | 2,790 | 2,870 |
| 0 to 10% loss, 20 to 300 ms | 1,960 | 1,990 |

The costs come from the same machine as the real figures, so this shows only that the parts add up.

## It reproduces the collapses

Commit 92f0601 has the model with the released policy: one receive queue, and admission by the thread's own CPU time.
A Hello cost 6 us there. Six seeders with `cpu_cores = 1` and `cpu_share_percent = 16.67`, caps of 20 Gbit/s, clean links,
seed 1, 40 s. Messages are per viewer-second.

| case | utilization before | played per second at 36 s | messages read | sent without media |
| --- | --- | --- | --- | --- |
| 1,900 viewers | 68% | 1,900, with no skip in 73,845 | 4.6 | 0.6 |
| the same, all seeders pause for 1 s | 68% | 0 | up to 29 | up to 27 |
| 1,500 viewers, the same pause | 54% | 0 | up to 39 | up to 37 |
| 1,900, then 1,500 more (1.2 times the capacity) | 70% | 0 | up to 15 | up to 20 |
| 1,900, then 6,500 more (3 times) | 68% | 0 | up to 7 | up to 7 |
| caps of 1 Gbit/s; 1,100, then 10,100 more | 40% | 0 | up to 10 | up to 13 |
| 600 viewers at 20 to 60 ms, 25% loss at the seeders for 3 s, 60 s | 23% | 0 | up to 98 | up to 83 |

The maxima are over every fourth second. In each collapse, messages waited for seconds, buffers dropped tens of thousands
of datagrams per second, and the publisher stopped publishing, as with real processes.

The model is harsher than those. They sometimes recovered from the pause, and otherwise kept 2 to 21% playing. A likely
reason is that their cost per message falls at saturation, when batches grow and wakeups end; the model's is constant.

## What went wrong

- With `--scale 0.1`, only 110 of 1,200 viewers started, at 47% utilization. A tenth of a core spaced a train of uplink
  probes by 120 us, so the seeders took their links for 80 Mbit/s. Lone messages now leave at the speed of a whole core.
- Utilization first counted all idle time as spare, and showed 11% for a shared core at 68%: the mistake that real
  seeders made. Idle time now first repays the share of the other processes.

## Limits

- Replication costs the same at any `--scale`, so a seeder below about 0.05 cores has noticeably less for viewers.
- Seeders that share a core cannot borrow each other's idle time, and a lightly loaded one never waits for the core.
- Several cores are one fast thread, so imbalance between threads does not appear.
