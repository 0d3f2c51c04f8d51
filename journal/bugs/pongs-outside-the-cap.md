# Pongs exceeded the cap and stopped all media

Found by independent tests (`unread_pongs_stop_media_for_all_viewers`, `websocket_pongs_exceed_upload_cap`). Without a token, pings made a seeder send 78 Mbit in 1 s under a cap of 20, and unread pongs made a UDP viewer skip 40% of its segments.

**Cause.** The stream wrote each pong at once, outside every budget, and its bytes then counted as queued in the cap's window. TLS key updates and other input had no limit either.

**Fix.** The stream keeps only the latest pong, and the listener charges it to the unauthenticated share before it writes it. Close frames take the same path, and now carry a valid status code. Each session has a limit on its input and its key updates. The peak fell to 2.8 Mbit, and the viewer skipped nothing.

**Cost.** A pong can wait for the next input or message, and a Close frame is omitted without budget.

**Test.** `WebSocketListenerTest.PingsWithoutATokenGetOnlyTheUnauthenticatedShare`, `ClosesASessionThatSendsMoreThanItsLimit`, `WebSocketStreamTest` and `TlsStreamTest.UpdatesKeysOnlyInTls13`.
