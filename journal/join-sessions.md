# Sessions at a join

A browser probed as a native viewer does, three seeders every 120 ms and then a survey of seven, and each probe cost a TLS
handshake. It then kept six spares. `SessionLimit` allows a new session only while fewer than the senders and two spares are useful or
connecting. It is in the core and not in the page, so that `load` and `sim` behave alike.

Sessions per viewer in the first 8 s, by the seeders' counters: `load --websocket-urls`, 40 viewers, 30 seeders, real processes on loopback, one run each.

| listed seeders | before | after |
| --- | --- | --- |
| 30 | 11.6 | 6.6 |
| 3 | 12.2 | 11.2 |

A few listed seeders do not count as spares, or the whole audience would stay with them. That explains three of the further sessions; the rest was not traced.

Simulated with `transport = "webtransport"`, which charges a handshake's CPU time and not its round trips, one seed:

| | before | after |
| --- | --- | --- |
| `site_loss`: skipped | 0 of 10,544 | 0 of 10,542 |
| `sites`: traffic from remote sites | 3.5% | 2.9% |
| `sites`: startup, p99 | 2,701 ms | 2,704 ms |

With a session's cost down from 886 to 571 us and from 48 to 13 kB, a join takes 37% of its former CPU time and 15% of its memory.
**The aim of a quarter is missed for CPU time.** Only four sessions would reach it. That was not tried, because every failover would then
wait for a handshake.
