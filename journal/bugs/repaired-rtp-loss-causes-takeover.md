# A loss that the second RTP path repaired caused a takeover

Found by an independent test of the core: `repaired_rtp_loss_causes_takeover.py`. With paths 450 ms apart and another
encoder at the standby, viewers skipped up to 4 of 37 s.

**Cause.** Packets wait up to 600 ms for a missing one, and the publisher reported itself idle after 400 ms.

**Fix.** The source announces media that arrives during that wait, as the wait on plain UDP does. Null packets and tables
do not count.

**Cost.** After a loss on both paths, the standby takes over at the gap, up to 200 ms later.

**Test.** `RtpRecoveryTest.MediaThatWaitsForTheSlowerPathIsAnnounced`.
