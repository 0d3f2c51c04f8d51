# WebSocket connections that did not read stopped all media

Found by an independent test (`stalled_websocket_readers_stop_media_for_all_viewers`). One token's connections made a UDP viewer skip up to 22 of 30 segments.

**Cause.** Undelivered bytes were bounded for each socket, but not for a token or in sum, and all of them reserve the cap. Only the kernel's buffer and a backlog bounded Statuses.

**Fix.** `TcpAccount` sums them [by token](../token-shares.md#bytes-that-tcp-has-not-delivered). The viewer now skipped nothing.

**Cost.** On a seeder near its cap, a viewer whose link has stalled for 2 s can lose its connection, if its token has over a second of its grants and 160 kB queued.

**Test.** `TcpAccountTest.TokenThatReadsNothingLeavesTheCapToOthersAndLosesItsOldConnections`, `QueuedBytesAlsoHoldBackOutputWithoutMedia` and `WebSocketListenerTest.TokenThatReadsNothingQueuesAtMostHalfOfTheCap`.
