# The survivor of a split published media at the wrong position

Found by an independent test of the fixes for splits, on real processes.

**Symptom.** Both sides of a split began a timeline, and the lower epoch's copy was 4 to 8 s later. After the other publisher failed, the
survivor published second 7 at position 5 and logged "0 ms of media missing". Its viewers lost 2 s without a report, and the others repeated 2 to 6 s.

**Cause.** `MissedStreamTracker` took the other side's timeline for the next stream, and the survivor's own for an ended one. The survivor
continued after its oldest playable commit, but `find_resume_point` omitted all input that the "ended" stream had, and kept the position.

**Fix.** A timeline that the publisher continues from its own commit no longer counts as missed.

**What failed.** `find_next_cut` was suspected first, and is right. Lifting only the omission left the tracker's wait of 1 s, in which a
segment expired: a pipe then ended with status 1, although viewers had all of it.

**Test.** `LaggingSplitTest.SurvivorWithTheLaterCopyKeepsItsPositions`. Positions shifted in 127 of 2,400 random simulated splits with lags
of up to 9 s, and now in none.
