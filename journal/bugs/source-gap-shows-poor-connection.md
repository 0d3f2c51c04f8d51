# The pages said "Poor connection" after a loss at the source

Found by independent tests of the clients and of the operator's tools. After a lost input datagram or a quick restart of the publisher, a viewer on
loopback had that state for 1.5 to 3.2 s while it waited for a keyframe.

**Cause.** Any skip counted against the connection, whatever its reason.

**Fix.** While the only reasons since the last play are `unpublished` and `no_keyframe`, the state is "Starting". That lasts at most 12 s,
because a viewer that misses a segment's commit also calls it unpublished.

**Tests.** `StreamStatusTest.BlamesTheConnectionFor*`.
