# A failover to a copy that was 1.1 to 2 s ahead stopped the stream

Found by an independent test (`failover_to_earlier_copy_stops_the_stream`). The log gave a gap of 9223372036853 s, and nothing was published again.

**Cause.** `RepeatFilter` kept the smallest lag of the matches, starting at `Duration::max()`, and ignored those over 1.1 s ahead. With only such a match, the subtraction overflowed.

**Fix.** The value is optional. Without one, nothing counts as omitted.

**Cost.** None.

**Test.** `CopyThatIsOver1SecondAheadContinuesAtTheNextByte`.
