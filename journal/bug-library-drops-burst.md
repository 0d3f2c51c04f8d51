# The library dropped an encoder's catch-up as `player_stalled`

Found by an independent test of the clients (`library_drops_burst_as_player_stalled`): 4 s of 8 s, with a fast reader.

**Cause.** More than four unread segments counted as a stall, even if they had arrived at once.

**Fix.** The limit is 64 while their deadlines lie within 1 s. The viewer held those segments before, so its peak memory is the same.

**Test.** `EventQueueTest.KeepsABurstWithOneDeadlineUpToItsOwnLimit`.
