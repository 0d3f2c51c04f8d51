# Players stalled after the clock estimate tightened

Found by the hostile search: 4 to 6 of 1,000 simulated scenarios stalled a player for up to 46 ms without a skip.

**Cause.** A viewer's deadlines are early by the delay of its uplink. Its first segment starts the player's clock. If the round trip
falls later, the deadlines move up to 150 ms later, and a segment that needs all of its time exceeds the player's buffer of 200 ms.

**Fix.** A viewer that joins within the stream shortens its first segment's guard by what the estimate may gain, down to 65 ms.
Observed timer delays restore the guard, so a slow machine still starts. Keeping the early deadlines instead would turn each stall into a skip.

**Cost.** The start takes half a round trip minus 15 ms longer, at most 135 ms.

**Open.** A viewer that plays the stream's first segment keeps the whole guard, because a late timer would cost it that second.
Two of the six scenarios are of that kind, and still stall for 6 and 14 ms.
Shortening its guard too removed the stall, but was not kept. Of 5,000 simulated viewers at 300 ms, of which random fifths were paused
eight times, none skipped before; then there were 78 skips with pauses of 100 ms, and 127 with 150 ms. The player's clock starts with
that segment, so no later action can avoid the stall without a skip.

**Tests.** `LatePublisherTest.PlayersDoNotStallAfterTheClockEstimateTightens`, and the expected failure beside it.
