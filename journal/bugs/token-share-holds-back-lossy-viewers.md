# A token's share of queued bytes held back lossy WebSocket viewers

Found by an independent test (`token_queue_share_multiplies_websocket_skips`), before any release had the fault. With 10% loss and a round trip of 300 ms, on seeders that had granted
half of their caps, viewers skipped about 20% of their segments. With 0.4.0 they skipped about 8%.

**Cause.** The fix for [connections that do not read](stalled-websocket-readers.md) let a token queue 500 ms of its committed rates in a congested window. That covers one round trip, but a lost
packet keeps all later bytes unacknowledged for two or more, and viewers repeat late jobs. Honest tokens were held back while the cap had headroom.

**Fix.** A token may queue 1 s of its committed rates, which is the part of the cap that it was granted. It may queue up to 2 s while it leaves as much headroom as it has queued. The first
limit serves an audience with one token. The second serves a viewer with its own token, whose single segment is about a second of its grant. The rule for closing connections is unchanged.

Skipped segments in 50 s on four real seeders, one number for each run:

| limit | 24 viewers of 600 kbit/s, one token, of about 1,085 | the same with a token each, of about 1,095 | 5 viewers of 3.6 Mbit/s, one token, of about 227 |
| --- | --- | --- | --- |
| none (0.4.0) | 59, 70, 82, 96, 110 | 71, 79, 104 | 4, 6 |
| 500 ms | 227 | 139 | 44 |
| 1 s, and up to 4 s | 54, 111 | 77, 90 | 0, 1 |
| 1 s, and up to 2 s (chosen) | 82, 85, 87, 89 | 53, 73, 84 | 0, 7 |

With one token, blocked bursts fell from 101,000 to about 6,000, as with 0.4.0. The limit of 4 s was no better, and would let many tokens with a quarter of the grants fill the window.

Three options were rejected by reasoning. A plain limit of 2 s lets one token with half of the grants fill the window. A limit by the headroom alone lets many tokens with tiny grants do so.
A credit for recently acknowledged bytes lets a client read at the full cap and then stall all of it.

**Cost.** A token that reads nothing holds the larger of half of the unused cap and 1 s of its grants, where that was 500 ms. Many such tokens together hold up to 2 s of their grants.
The three scripts for unread media and pongs still pass. With caps of 20 Mbit/s, a UDP viewer also skipped nothing beside stalled connections that asked for 2 Mbit/s each, or that used 30 tokens.

**Test.** `TcpAccountShareTest.LossyViewersAtHalfOfTheCapCanUseAllHeadroom` and `TcpAccountTest.ViewerWithItsOwnTokenCanQueueRepeatedJobsInACongestedWindow` fail with the limit of 500 ms.
`UnreadBytesUnderSmallGrantsLeaveHalfOfTheCap` and `TokenWithALargeGrantLeavesTheRestOfTheCap` check the upper bounds.
