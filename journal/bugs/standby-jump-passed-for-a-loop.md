# A takeover after an outage of the standby's feed reported a gap, or stalled

Found by the audit (`takeovers_srt_2s`): a gap of 0 to 1,050 ms with nothing missing. It was blamed on too little input. With ten losses of the active feed in a row, 0.4.0 had it in one of four runs on real processes, where later takeovers waited 6 s and skipped.

**Cause.** An outage before the SRT sender that ends at the start of a frame passes for a splice, so the standby's input has a forward jump of the timestamps and no gap. That had two effects:

1. A jump that the stream has not had was taken for the start of another iteration, so the lock stayed tentative.
2. The standby then flagged its commits as irregular for 12.75 s, although the stream had no jump. Its own successor waited for that long.

**Fix.** Only a backward jump or a stop can begin an iteration. A successor that continues the run forgets a jump of its own if the stream's commits are regular across it.

**Wrong guess.** Forty such takeovers with the code before this fix had no gap, which looked like an earlier fix. The logs of 0.4.0 showed the missing `input has a gap` line, and the simulator then gave the same 1,050 ms.

**Test.** `SuccessionTest.ForwardTimestampJumpThatOnlyTheStandbyHadCausesNoGap`. The audit's expected failure is removed.
