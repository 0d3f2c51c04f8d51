# An encoder's second run of a clip was discarded as a copy

Found by an independent test of the input fixes (`encoder_replay_is_discarded_as_a_copy`): viewers skipped 8.3 s that had
arrived intact. [The alignment of late copies](feed-copy-repeats-media.md) introduced it.

**Cause.** A restart was recognized only if both runs began with the same PES packet. If the publisher lacked the start
of the first run, any lag below 20 s made the second a copy.

**Fix.** A sender that starts after its predecessor has stopped is a copy only up to the documented lag of 1 s, plus
250 ms for jitter. Senders that were active at the same time are still aligned at a larger lag.

**Cost.** A real copy that starts that late and lags further [repeated media](late-copy-repeats-media.md).

**Tests.** `FeedCopyTest.RestartWithTheSameClipIsNoCopyAlthoughTheFirstRunLacksItsStart`, and
`LagOfOver1SecondIsACopyIfBothSentAtOnceOrJitterExplainsIt` for the other side of the limit.
