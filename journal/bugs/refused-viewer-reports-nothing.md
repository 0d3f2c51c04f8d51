# A viewer that waited for the stream at a full pool reported nothing

Found by an independent test of the core. 28 viewers started before a stream, on a pool for 11. Nine of the 17 that never played
exited with 0 and no event, while the others reported the whole stream as skipped.

**Cause.** Whether a viewer waited for a stream depends on the time of its first byte, and only senders supplied the stream's clock.

**Fix.** Without a sender, the clock reading of a Welcome serves. It never decides when a segment is played. This costs nothing.

**Test.** `StreamStateTest.ViewersThatWaitedForTheStreamAtAFullPoolReportAllOfIt`.
