# A publisher near its CPU limit stayed behind

A simulation of 500 seeders shows it, with a publisher that handles 1,370 datagrams a second.

**Cause.** The pause in the test is not needed. The queue of 6,000 datagrams is full 3 s after the pool starts, with heartbeats and
revocation queries. Every reply is then over 4 s old, so seeders discard it. They keep sending 2,800 control messages a second,
and later more Requests than that, so the queue never drains.

| attempt, each with the previous ones | result |
| --- | --- |
| While replies are over 1 s late, a seeder delays its heartbeats, leaves the origin and uses no relay. | The queue stays full. |
| It sends that publisher nothing at all for one such delay, up to 4 s. | The queue drains in 7 s. Relayed heartbeats fill it again within 3 s. 9 segments are published, not 0. |
| No relays while replies are queued, and slower repetitions | The fed seeders' Requests for the backlog fill it. 10 segments. |

None of those was kept. A count of the datagrams by type then showed 2,100 revocation queries, 1,900 Requests and 830 heartbeats a second.

| change | result |
| --- | --- |
| Revocation queries go only to responsive publishers. Seeders leave their feed after 500 ms of late replies. The publisher halves its feeds while heartbeats wait. | 500 datagrams a second while it is behind. Relays add up to 4,000. Commits are timely from the 18th second. |
| A seeder whose own round trip shows the queue relays nothing. | No relays. Commits are timely from the 17th second, 6.6 s after the pause. |

Waiting for the first reply before any query delayed every seeder's start, and so some viewers'. Stopping them only after 1 s of silence
left the publisher behind at the end of the test. They now stop after 250 ms.

**What remains.** The pause leaves at least 2,500 heartbeats, which drain at 870 a second, and each seeder then needs a new cookie. The test's 1.6 s
would need a longer heartbeat interval than the publisher's liveness timeout allows.

**Tests.** `CpuFeedLimiterTest`, and `LargePoolTest.KnownIssuePublisherNearItsCpuLimitCatchesUpLateAfterAPause`, which requires the recovery.
