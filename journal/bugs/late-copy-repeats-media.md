# A late backup copy of a feed repeated media

Found by reading: it was the cost of [the fix for a replayed clip](replayed-clip-discarded-as-a-copy.md).

**Symptom.** A copy that started after the first sender had stopped, and lagged by over 1.25 s, was played from its first byte.

**Cause.** Only the lag told a copy from an encoder that restarts with the same clip.

**Fix.** A restart begins where the first sender began, or earlier. A sender that begins over 1.25 s of media after that
point is a copy up to a lag of 12 s, as between publishers. The index of PES packets covers 12 s instead of 10 s.

**Cost.** An encoder that is restarted on purpose in the middle of its clip, within the last 12 s, continues at the next byte.
A copy that begins at the first sender's start has the bytes and times of a restart, and is played again.

**Tests.** `FeedCopyTest.LateCopyThatStartsWithinTheStreamAfterTheFirstSenderStopsRepeatsNothing`, and
`RestartWithTheSameClipIsNoCopyAlthoughTheSecondRunLacksItsStart` for the other side.
