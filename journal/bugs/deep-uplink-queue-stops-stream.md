# A slow uplink with a deep queue stopped the stream

An independent test of the [uplink measurement](slow-uplink-stops-small-seeders.md) found this regression
(`deep_uplink_queue_stops_stream`). Behind a queue of 1 s, a publisher kept feeding six seeders over a link for two.

**Cause.** Queries wait in the same queue as media, and a measurement discarded answers after 600 ms.

**Fix.** A measurement also waits until the seeders' heartbeats show that later replies have passed the queue. After late answers,
the publisher lets the queue drain before it probes; docs/replication.md has the rules.

Skipped segments of 38 before and after, simulated with a seed that was not used for tuning. Queues of 20 and 300 ms are unchanged.

| seeders, cap, round trip | uplink in Mbit/s | queue of 0.7 s | 1 s | 1.5 s | 2.5 s | 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| 6, 100 Mbit/s, 10 ms | 12 | 7, 0 | 26, 0 | 36, 4 | 38, 9 | 38, 31 |
| the same | 6 | 7, 9 | 38, 7 | 38, 7 | 38, 9 | 38, 38 |
| the same | 12 for 6 s | 2, 0 | 2, 0 | 3, 4 | 5, 5 | 7, 7 |
| 12, 15 Mbit/s, 10 ms | 12 | 13, 2 | 38, 10 | 38, 8 | 38, 13 | 38, 18 |
| 12, 100 Mbit/s, 150 ms | 20 | 37, 5 | 33, 6 | 37, 6 | 38, 4 | 38, 7 |
| 12, 25 Mbit/s, 150 ms | 12 for 2.3 s | 0, 0 | 0, 0 | 1, 2 | 2, 6 | 5, 8 |

| what failed | remedy |
| --- | --- |
| Waiting alone still cost 8 segments at 1 s, and all at 2.5 s: pacing to the link's rate and probing kept the queue full. | The drain |
| Fewer feeds after the first late measurement made a congestion of 2.3 s cost two segments at 1 s. | A probe confirms the rate, unless the queue exceeds 2 s. |

**Cost.** The last row: behind over 2 s of queue, a short congestion costs distant seeders up to four more segments.

## A queue of five seconds

Seeders reject heartbeat replies that are older than 2 s, so such a queue ended all registrations. A trace showed that the measurement then ended without a sample, because it waited only while
registered seeders lacked replies. The queue drained, all seeders were fed again, and this repeated every 10 s.

**Fix.** If seeders are still heard a second after a measurement, and have no reply from after it, the queue is deep. The publisher then sends a quarter of the stream's rate until the answers arrive, and
waits for those without registrations too, for up to 10 s. Without that evidence it does not wait, because answers from after an outage would pass for a slow link.

Skipped segments of 36, simulated. The middle figure has only the longer wait, on another seed.

| seeders, cap, round trip | uplink in Mbit/s | queue of 2.5 s | 5 s | 8 s |
| --- | --- | --- | --- | --- |
| 6, 100 Mbit/s, 10 ms | 6 | 4, 4, 4 | 29, 8, 6 | 29, 12, 9 |
| the same | 12 | 11, 11, 7 | 29, 6, 4 | 29, 6, 4 |
| the same | 12 for 6 s | 3, 3, 4 | 3, 4, 3 | 3, 4, 3 |
| 12, 100 Mbit/s, 150 ms | 20 | 6, 6, 9 | 10, 9, 6 | 10, 12, 6 |
| 12, 25 Mbit/s, 150 ms | 12 for 2.3 s | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

On real processes, behind a shaper of 6 Mbit/s with a queue of 5 s, a viewer played 27 of 35 segments against 7, in one run each.

**Tests.** `SlowNodeTest.OnlyPublisherDetectsASlowUplinkBehindADeepQueue`, `SlowNodeTest.MeasurementOutlastsAnUplinkQueueOfFiveSeconds`.
