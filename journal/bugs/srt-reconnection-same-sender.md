# An SRT reconnection repeated media, or lost it without a report

Found by an independent test (`srt_caller_reconnection_repeats_media`, `srt_caller_reconnection_loses_media_unreported`). As a caller, the publisher played 4 s twice, or lost 0.6 s with no event.

**Cause.** A sender was named by its address, which is constant for a caller. The new connection stayed in the old feed, so neither the repeat filter nor the gap measurement saw a change.

**Fix.** Each connection has its own name.

**Cost.** As for a listener, a reconnection to a slate whose bytes loop now costs up to 12 s.

**Test.** The case `repetition` of `test_srt_delivers_what_it_has_received`.
