# A publisher near its CPU limit stays behind (open)

A simulation of 500 seeders shows it, with a publisher that handles 1,370 datagrams a second.

**Cause.** The pause in the test is not needed. The queue of 6,000 datagrams is full 3 s after the pool starts, with heartbeats and
revocation queries. Every reply is then over 4 s old, so seeders discard it. They keep sending 2,800 control messages a second,
and later more Requests than that, so the queue never drains.

| attempt, each with the previous ones | result |
| --- | --- |
| While replies are over 1 s late, a seeder delays its heartbeats, leaves the origin and uses no relay. | The queue stays full. |
| It sends that publisher nothing at all for one such delay, up to 4 s. | The queue drains in 7 s. Relayed heartbeats fill it again within 3 s. 9 segments are published, not 0. |
| No relays while replies are queued, and slower repetitions | The fed seeders' Requests for the backlog fill it. 10 segments. |

None was kept: the stream still fails. The publisher would also have to feed fewer
seeders when it lacks CPU time, which was not attempted.

**Test.** `LargePoolTest.KnownIssuePublisherNearItsCpuLimitStaysBehindAfterAPause`.
