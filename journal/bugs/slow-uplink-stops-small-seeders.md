# A slow uplink stopped a pool of small seeders

Independent tests of the [feed throttle](slow-servers-counted-as-live.md) found it (`slow_uplink_stops_pool_of_small_seeders`,
`earlier_congestion_makes_short_one_skip`). With 12 seeders of 15 Mbit/s, nothing was published after the only publisher's uplink
fell to 12 Mbit/s. An uplink for one copy cost most segments with any seeders.

**Cause.** The throttle guessed a number of feeds from stalls. The publisher still sent bursts at its cap, of which the link's
queue dropped over 95%.

**Fix.** The publisher measures what its link delivers, paces to that, and derives its feeds from it; docs/replication.md has the
rules. The throttle is gone.

Skipped segments of 29 before and after, simulated with 12 seeders and a seed that was not used for tuning:

| cap in Mbit/s | round trip in ms | uplink of 6 Mbit/s | 12 | 20 | 35 | 3 for 6 s | 12 for 6 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 10 | 29, 29 | 29, 29 | 29, 7 | 28, 4 | 4, 4 | 4, 5 |
| 4 | 10 | 29, 28 | 29, 27 | 29, 7 | 10, 0 | 4, 3 | 5, 4 |
| 7 | 10 | 28, 23 | 21, 6 | 17, 5 | 0, 0 | 8, 4 | 4, 5 |
| 10 | 10 | 25, 11 | 19, 2 | 9, 0 | 7, 0 | 5, 4 | 2, 2 |
| 25 | 10 | 17, 0 | 1, 0 | 0, 0 | 0, 0 | 3, 3 | 0, 0 |
| 4 | 150 | 29, 29 | 29, 29 | 29, 16 | 28, 2 | 5, 5 | 4, 6 |
| 10 | 150 | 29, 28 | 29, 25 | 29, 7 | 5, 0 | 8, 4 | 9, 6 |
| 25 | 150 | 29, 20 | 29, 9 | 26, 2 | 0, 0 | 5, 4 | 6, 6 |
| 100 | 150 | 29, 4 | 26, 4 | 11, 2 | 0, 0 | 5, 4 | 5, 4 |

A congestion of 2.3 s costs nothing in any of these pools.

| what failed | remedy |
| --- | --- |
| A first fix throttled small seeders after 5 s without a commit. For 5 minutes afterwards, each short congestion cost segments. | The measurement |
| Fewer feeds at the first full probe made a congestion of 2.3 s cost up to three segments. | Small or distant pools wait for a second probe. |
| The server's loss trials lowered the measured rate again, to 40%. | A probe restarts them. |
| A standby compared its link with a default stream rate, and refused to take over a stream of 200 kbit/s. | It uses its input's rate. |
| Keeping the fed seeders on a slow link cost up to nine segments when the only one lost its peers. | A pool that can copy replaces it as on any link. |

**Cost.** A probe sends padding for 350 ms, at up to three times the stream's rate per seeder. On a link that stays slow, one every 1 to 30 s
delays a commit by a round trip or two. Pools near the stream's rate lose up to two more segments to a congestion of 6 s that leaves two copies.

**Open.** The high counts in the table, which have one or two feeds. A fed seeder gets the whole stream, and all of its peers ask it for
each part at once. The next section has an attempt.
`SlowNodeTest.KnownIssueUplinkForOneCopyStopsAPoolWithCapsNearTheStreamRate` shows it.

## An uplink for one copy

`slow_uplink_to_small_seeders_costs_most_segments` has eight seeders of 6 Mbit/s and 100 ms, and a publisher with a cap of 7 Mbit/s.

**A bug on the way.** The only fed seeder itself was up to 1.5 s late. It kept eight standing jobs ahead of the newest part, so it asked for 14 parts of a segment that has seven. Those count toward
the publisher's cap, which they exceeded below 2.3 times the stream's rate. At such a cap, only the likely parts now get standing jobs. With six seeders of 100 Mbit/s, the median commit delay falls from 981 to 124 ms in simulation, and from about 890 to 150 ms in one run each on real processes.

**The attempt, which is not kept.** While one or two seeders are fed, the others fetched live segments as backfill. Rendezvous hashing gave each part to one seeder as a first copy, and the others
asked the fed seeder only at a lower priority. Played segments of 30, simulated with one viewer unless stated:

| seeders, cap, round trip | publisher's Mbit/s | before | likely parts only (kept) | and ranked parts | and a required second copy | ranked parts, with copied ones not from the fed seeder |
| --- | --- | --- | --- | --- | --- | --- |
| 8, 6, 100 ms | cap of 7 | 2 | 1 | 8 | 3 | 3 |
| 8, 6, 10 ms | cap of 7 | 17 | 20 | 27 | 24 | 23 |
| 12, 10, 100 ms | cap of 7 | 12 | 17 | 28 | 25 | 25 |
| 12, 25, 150 ms | cap of 7 | 18 | 30 | 25 | 26 | 25 |
| 12, 10, 40 ms, 8 viewers | cap of 7 | 16 | 20 | 16 | 15 | 21 |
| 12, 7, 10 ms | link of 6 | 10 | 10 | 5 | 23 | 24 |
| 12, 25, 150 ms | link of 6 | 13 | 13 | 19 | 24 | 20 |
| 12, 4, 10 ms | link of 12 | 5 | 5 | 8 | 5 | 5 |

Ranked parts help an idle pool, but repair no case. In four pools with 20 to 40 viewers that had played 25 to 29 segments, they gained nothing on two seeds, and raised the median commit delay by up to 0.7 s:
a backfill job has no reservation, so viewers precede it. Jobs that move later, asking only the first two or three ranks, and never replacing the fed seeder gained nothing.

**What stands in the way.** The script's pool must spend 72% of its caps on copies and the viewer, and the fed seeder can send each part 1.4 times. A cancellation takes longer than a part does to send, so it sends
duplicates. Without any viewer, its first peer had most segments 1.5 to 2.5 s after their end. The next attempt should let the publisher send different parts to different seeders. Its stall
detection, its uplink measurement and the seeders of 0.4.0 all assume that a fed seeder gets every part.

**Tests.** `SlowNodeTest.PublisherWithACapForOneCopyCommitsWithoutDelay`, `SlowNodeTest`, `DeliveryMeterTest`.
