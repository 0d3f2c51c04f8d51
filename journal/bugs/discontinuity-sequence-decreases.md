# The discontinuity sequence decreased after a takeover

Found by an independent test of the outputs (`discontinuity_sequence_decreases_after_a_takeover`). It fell by 600 across
a restart of `watch`, because the standby's clock was 10 minutes behind.

**Cause.** A private playlist's count started from the active publisher's wall clock.

**Fix.** It starts from the signed count plus one for each 2 s of the stream, both of which a successor continues. The
segment number would not do, because some players keep this count in 32 bits.

The next stream likewise starts above the count of the previous one, whatever its publisher's clock says.

After a restart of all or most servers with an earlier clock, nobody knew the previous count
(`discontinuity_sequence_decreases_after_full_restart`, `discontinuity_sequence_decreases_after_partial_restart`). The saved epoch bounds only
the count at that epoch's start. Every publisher, a standby too, now saves a bound that leads the count by 2 to 12, and starts a new timeline there.

**Cost.** One small file is replaced about every 20 s. A publisher with an empty state directory still has only its clock.

**Test.** `StreamHubTest.StartsBothSequenceNumbersFromTheStream`, `GroupPositionTest` and `SavedDiscontinuityCountTest`.
