# Three takeovers discarded complete segments

**Found by** an independent test of the pool: `takeovers_discard_buffered_segments`. At a live delay of 15 s, 5 s were skipped as `late`.

**Cause.** The viewer keeps three epochs' clocks per seeder, and dated every segment anew from them.

**Fix.** Each segment keeps the last offset of its epoch. A larger table would only have moved the limit.

**Test.** `RecorderTest.PlaysABufferedSegmentAfterTheClockOfItsEpochIsForgotten`.
