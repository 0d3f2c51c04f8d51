# An RTP sender that restarted slightly behind lost its first packets

Found by an independent test, as a lead from reading. A sender that kept its port and SSRC, and began up to 100 sequence numbers behind, lost its keyframe.

**Cause.** Its packets passed for late ones once their digests had expired after 1 s. Before that they started a new feed, but the old feed claimed them again as soon as their numbers reached its own.

**Fix.** The digests of the last 100 packets do not expire, and a new sequence keeps the packets that directly continue it.

**Cost.** None.

**Test.** `SenderThatRestartsSlightlyBehindLosesNoPacket`.
