# Switching and startup

## Switching

A switch was an exit and a join, which gave up the grants, the request budgets and the measurements of the link.

| option | assessment |
| --- | --- |
| A new connection that inherits the old one's grant | Not built. It may reach another thread of the seeder, and would restart the count of what the viewer was sent. |
| Rebind at once, without a Hello | Not built. A Status could precede the stream's certificate, and its unverifiable record would mark an honest sender as corrupt. |
| **Suspend the connection, send a Hello, and rebind at the Welcome** | The path's reconnection logic already retries, and handles a restarted seeder and an unknown stream. |

A rebinding proves a token and keeps the connection's key, so it also renews tokens. The viewer first tests a new token with a query for its streams,
so a refused one costs nothing. That query is a Hello, because a control message would share the receive queue of replication.

After a switch away and back, an old Status presumes ingest records that the viewer has discarded. The connection therefore ignores answers to earlier requests.

## Startup

The guess was that keeping the connections would make a switch fast. It gave a median of 1.37 s and a p99 of 2.46 s in the simulated `switching`.
A paced player waits for the deadline of a keyframe, which is uniform over 2 s after the first download. Releasing only its first segment early was
rejected without a run: the player's clock would lead by that much, and any later segment near its deadline would stall it.

Early release lets the player's clock hold the delay. Preroll is outside the accounting, so the promises are unchanged from the first played segment.
The checker verifies its bytes, and that they lead from a keyframe to that segment. It does not count a freeze within the preroll in `stall_ms`.

Simulated with seed 911, as median and p99 in ms. No run had a skip or a stall. The crowd is `fifty_streams` with seven streams, caps of 240 Mbit/s,
joins from 6 to 16 s, a duration of 44 s, and half of its viewers in each mode.

| case | paced | early: first keyframe | early: first played |
| --- | --- | --- | --- |
| `switching`, clean, switch | 1,132, 2,114 | 222, 276 | 449, 841 |
| `switching`, home, join | 1,477, 2,625 | 627, 988 | 1,041, 2,169 |
| `switching`, home, switch | 1,353, 2,402 | 413, 757 | 752, 1,999 |
| A crowd switches while a site fails | 2,039, 3,716 | 653, 1,876 | 892, 3,615 |

Only the first keyframe meets 0.3 s and 2 s. Two attempts at the others, each one run with seed 1, were not kept.

| attempt | p99 before, after |
| --- | --- |
| A new viewer counts on 90% of its link's surplus, not 60% | Home joins: paced 2,550, 2,550; early, first played 1,941, 1,901 |
| It fetches a backlog from senders of up to 96% utilization, not 85% | The crowd: paced 3,585, 3,204; early, first played 3,238, 3,230 |

The cause of the crowd's tail was not found. A switch discards up to 3 s of fetched media; `switching` has about 30% overhead.

## A lead for paced players

No native client could use early release: a player behind a pipe has no clock but that of the first segment.

| option | assessment |
| --- | --- |
| Write preroll to the pipe | Not built. The player would stay up to 2 s behind the deadlines, which breaks the live-edge promise. |
| An option for early release in the C API | Not built. The default would stay slow, and `watch` could not use it. |
| **Release the first keyframe at once, and keep its lead** | The earlier objection was the stall at a late segment. But a stall only returns time that the old design always spent waiting, so the sum is never worse. |

Simulated, `switching` at a scale of 0.4 with seed 5101, from a switch to the first played segment, as median and p99 in ms. Nothing was skipped.

| link | switches | before | with the lead |
| --- | --- | --- | --- |
| 50 Mbit/s, 30 ms | 43 | 1,111, 2,137 | 224, 393 |
| 12 to 50 Mbit/s, up to 115 ms and 2% loss | 126 | 1,409, 2,569 | 430, 1,045 |

The bound on the clean link is about 175 ms: three round trips, and 85 ms for 530 kB.

`stall_ms` rose from 0 to 70 s for those 96 viewers. The first guess was that the fetcher is too relaxed for a shorter delay. With viewers that leave before the
stream ends it is 0, so all of it is the last segment, which waits for a standby's better copy. That hold was kept, since playing a short copy early can lose media.

## A lead for joins

Without a lead, a paced join takes the time to its first keyframe, 0.4 to 1 s on good links, plus a wait that is uniform over 2 s. No faster download can bring
the 99th percentile under 2 s. The switch's whole lead would leave a viewer 1.5 s of buffer for good, so a join takes only what it needs: it releases at 1.9 s.

| rule | why |
| --- | --- |
| Only if the next segment has no keyframe, and the stream has not ended | Streams with a keyframe in each segment behave as before. A viewer that had joined after an end played the old stream, which a test caught. |
| The lead, less the player's 200 ms, is also the release guard | The last segment and those at a takeover are held until they are due. With the usual guard, each would stall the player. |
| It leaves six repair rounds | Eight made it too short at 12 Mbit/s, where the first bursts lengthen the round trip. |
| It lapses if the keyframe is incomplete after 2.1 s | The first rule let it lapse whenever it was unused by then. The slowest links, whose lead ends later, kept their p99 of 2.95 s. |

Simulated, `surge`, as median and p99 in ms. No run had a skip or a stall.

| links | before (seed 1) | with the lead (fresh seed 9612) |
| --- | --- | --- |
| 12 to 100 Mbit/s, up to 115 ms and 2% loss | 1,503, 2,681 | 1,508, 1,905 |
| 12 Mbit/s, 115 ms and 2% | 1,917, 2,966 | 1,900, 1,949 |

The cost: a viewer with a lead stalls in an outage that leaves a segment less than that lead. It skips no more than before.

In `fifty_streams`, simulated with seed 5102, the crowd's 111 switches took 569 and 1,780 ms, and nothing was skipped.

## A switch that never started

On real processes, one of 325 switches in `fifty_streams` never played, and logged nothing. About 19,000 simulated switches around the same failure, and 2,400 on
real processes at a lower bitrate, all started. The guesses were the admission limit, the takeover's epochs and seeders without CPU time.

The simulator with the same seed showed that all four senders of that viewer were in the failed site. Reading the eviction then gave a cycle. A viewer that
believes its link to be buffering waits for an overdue answer until a later datagram overtakes it, and only media and a Status counted. It adds no sender while its
present ones are opening, and the emergency sender is only for a playing viewer. A fade of 2 s before the failure reproduces that in the simulator. The real run recorded no such
state, so this cause is inferred for it. A Welcome now counts too, since it entered the queue after its Hello was sent.

| real processes, `fifty_streams` | cores | skipped | switch, median and p99 |
| --- | --- | --- | --- |
| Seed 5201 | 8 | 0 of 16,019 | 961, 2,436 |
| 5202 | 8 | 2 of 16,055, before the faults, with a process delay of 526 ms | 728, 1,691 |
| 5203 | 8 | 20 of 16,077, all by the viewer that never started | 714, 2,047 |
| 5204, with that fix | 6 | 0 of 15,950 | 808, 2,175 |
| 5205 | 6 | 0 of 15,976 | 660, 1,939 |
| 5206 | 6 | 44 of 15,955, with 3 `recovery` violations; processes waited up to 0.5 s for a core | 1,537, 4,518 |
| 8101 to 8103, at a higher priority than all other work | 10 | 0 of 48,314 | See [manual.md](manual.md). |

Other work kept all cores busy. The real runs' medians are 60 to 400 ms above the simulated one, apart from the overloaded 5206. With CPU time of their own, the last three met 2 s, one of them by only 24 ms.

## The native clients

| question | built | why |
| --- | --- | --- |
| How `watch` is told to switch | `POST /switch`, only with `--streams` | Standard input belongs to the player. Without the option, a shared `--http` with the operator's token would open every stream to the network. |
| Segment numbers that decrease | The file output gets write numbers | Draining the old stream first would wait for a player that reads in real time. |
| Switching a recording | Refused | Its position file describes one stream. |
| Unread segments in the C API | Discarded | The queue turns unread segments into skips, whose gaps would be added to the next stream's. |
| A CDN origin's streams | All with the prefix, always | A playlist needs 6.5 s of media, so fetching on demand would fail each stream's first fan. |
| `/access` without the stream | 503 with `--streams` | With the previous nginx configuration, a credential for the default stream would have opened all others. |
