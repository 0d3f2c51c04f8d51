# Two origins served different final playlists after a skip before a takeover

A recorded limit, now shown on real processes: an origin was paused for 3 s, the publisher was replaced meanwhile, and the two origins' final playlists differed.

**Cause.** The origin fetches the end again with a second viewer. A new viewer starts in the newest epoch, because seeders serve only that epoch's clock.

**Fix.** The second viewer takes the clock offsets of the last two epochs that the first has played, and starts in the previous one if its live delay reaches back that far. The same run then gives equal playlists and segments.
Assuming one clock for both epochs needs no state, but a publisher whose clock is ahead would then block the repairs that work today.

**Limit.** Only the newest epoch names its predecessor's last segment, so a skip before two takeovers stays.

**Test.** `PlayoutTest.BackfillStartsBeforeTheLastTakeoverWithTheClockOfAnotherPlayout`.
