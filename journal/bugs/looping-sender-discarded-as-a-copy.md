# The restart of a looping sender was discarded as a late copy

Found by an independent test of the fixes (`restart_of_looping_sender_is_discarded`): 8 s of intact input became a gap.

**Cause.** [A late copy](late-copy-repeats-media.md) was told from a restart by the first sender's start alone. The new
sender also matched the start of the last iteration, which lies within the stream.

**Fix.** Each point at which a PID's [decoding timestamps](late-copy-taken-for-a-loop.md) go back by over 1 s counts as a start too.

**Cost.** A late copy that begins within 1.25 s of such a point, after the first sender has stopped, is played from there.

**Tests.** `LoopedFeedTest.RestartIsNoCopyOfALaterIteration`, and `LateCopyThatStartsWithinAnIterationRepeatsNothing` for the other side.
