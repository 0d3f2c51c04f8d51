# The failure of the faster RTP path caused a takeover

Found by reading, after [a related fix](repaired-rtp-loss-causes-takeover.md). On real processes with paths 490 ms apart and
another encoder at the standby, it cost a viewer 840 ms (`faster_rtp_path_fails`).

**Cause.** The slower path has only duplicates until it has caught up, and the publisher reported itself idle after 400 ms.

**Fix.** Duplicates of media count as input for 300 ms after the last new packet. Without that limit, a sender that repeats one
datagram would prevent a takeover for ever.

**Cost.** If the encoder stops, the standby takes over later by the offset of the paths, at most 300 ms. Until the slower path has
caught up, the two faults give the same datagrams. With a copy of the feed at the standby, the viewer still lost nothing.

**Tests.** `RtpRecoveryTest.FailureOfAMuchFasterPathDoesNotMakeTheInputIdle` and `EndlessDuplicatesAreNoInput`.
