# The library dropped an encoder's catch-up as `player_stalled`

Found by an independent test of the clients (`library_drops_burst_as_player_stalled`): 4 s of 8 s, with a fast reader.

**Cause.** More than four unread segments counted as a stall, even if they had arrived at once.

**Fix.** The limit is 64 while their deadlines lie within 1 s. The viewer held those segments before, so its peak memory is the same.

That only changed the reason to `late` (`library_drops_burst_as_late`: 8 s of 14 s), since the application had 200 ms to read them all.
A later deadline would break `live_edge`. So a viewer releases a complete segment as much earlier as a reader at ten times
real time needs for those that follow, by up to half the live delay. At the ordinary spacing, that is nothing.

**Tests.** `EventQueueTest.KeepsABurstWithOneDeadlineUpToItsOwnLimit` and `PlayoutTest.SpreadsTheReleasesOfSegmentsThatShareADeadline`.
