# The discontinuity sequence decreased after a takeover

Found by an independent test of the outputs (`discontinuity_sequence_decreases_after_a_takeover`). It fell by 600 across
a restart of `watch`, because the standby's clock was 10 minutes behind.

**Cause.** A private playlist's count started from the active publisher's wall clock.

**Fix.** It starts from the signed count plus one for each 2 s of the stream, both of which a successor continues. The
segment number would not do, because some players keep this count in 32 bits.

**Test.** `StreamHubTest.StartsBothSequenceNumbersFromTheStream`.
