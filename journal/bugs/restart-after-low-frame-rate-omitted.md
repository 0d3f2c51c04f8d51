# An encoder's restart after a run at a low frame rate lost its new media

A tester's lead: a UDP encoder restarted under 12 s after a run at 5 frames a second, and all 9 s of its new media were omitted.

**Cause.** A new sender waits while its timestamps fall into an outage of the history, because it may be a late copy of what was lost. Every interval of over 200 ms between timestamps counts as an outage, so the new run
was in one for as long as the old run had lasted, and was held until after its deadlines.

**Fix.** A true copy matches the history at the end of each outage, so a sender now waits for only one outage since its last match. Telling outages from regular intervals by their length would have failed on slide shows.

**Test.** `OtherMediaTest.RestartAfterALowFrameRateIsPlayedWhole`. Its first form compared only the bytes, and passed without the fix. On real processes, after a run at 2 frames a second, a recorder played 9 segments before and all 18 after.
