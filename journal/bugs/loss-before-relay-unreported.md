# A loss before an SRT or RTP sender was played without a report

Found by a review of the project's limits. Datagrams that were lost before a relay left damaged frames, which viewers played with no gap although the log named the loss.

**Cause.** Since [intact input was discarded](intact-input-discarded.md), consecutive sequence numbers overruled every sign in the stream.

**Fix.** One sign cannot come from a splice or a restart: a counter that jumps within a PES packet, after it has been reliable. That is now a gap. It covers most losses of video, because the
packet after a loss is rarely the first of a frame.

**Cost.** Behind a lossy relay, viewers now skip to the next keyframe instead of seeing damaged pictures. A loss that ends exactly at the start of a PES packet still looks like a splice, and is only logged.

**Tests.** `LossWithinAFrameBeforeAnRtpSenderIsAGap`, `SequenceNumbersOverruleCountersThatAreUsuallyWrong`, and the expected failure `KnownIssueLossOfAWholeFrameBeforeAnRtpSenderIsAGap`.
