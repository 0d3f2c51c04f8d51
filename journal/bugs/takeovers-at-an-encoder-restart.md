# An encoder restart caused takeovers, and cost viewers a published segment

Found by an independent test (`encoder_restart_with_standby_skips_published_segment`).

**Symptom.** With one feed for both publishers, 24 restarts of the encoder caused 43 to 59 takeovers. Viewers skipped the first new segment in 2 to 4 of them, and reported as many skips of 0 ms.

**Causes.** There were two at the publisher, and one at the viewer.

1. The segmenter holds the last frame before an outage for 2.5 s. Its release counted as input that only the standby had.
2. An input holds the first datagrams of a new sender for about 0.5 s. The standby counted its wait for the active publisher from their arrival, although that publisher had held them just as long.
3. Each publisher estimates the gap from its own arrival times, so the two offered the first new segment at positions that differed by microseconds. The viewer had reported the gap up to the
   first offer. A lower position then seemed to have passed, and a higher one left a remainder of 0 ms.

**Fix.** Input that is over 1 s old at its release is no reason for a takeover, and the wait counts from the release of the input. The viewer takes an unpublished segment for replaced if a later one
begins within 80 ms of it, and still plays a segment that begins up to 80 ms before the end of a gap that only an announcement has measured.

**Wrong guesses.** Forgetting the stale time before the new input was counted left 35 takeovers, because the held frame set it again. The viewer was thought to wait for the displaced segment, or to reuse its parts wrongly. A log of its
timeline showed the complete successor being dropped as a duplicate.

**A regression of the first fix.** It forgot the standby's input after each second of silence, so a backup encoder that sends a burst every 2 s never took over. An independent test found that (`standby_with_bursty_feed_never_takes_over`).

**Tests.** `TakeoverTest.InputThatArrivesInBurstsReplacesAnIdlePublisher`, `TakeoverTest.LastFrameBeforeACommonOutageCausesNoTakeover`, `WaitForTheActivePublisherCountsFromTheReleaseOfHeldInput` and `TakeoverAfterGapTest`.
