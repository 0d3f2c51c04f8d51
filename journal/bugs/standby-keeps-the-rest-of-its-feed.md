# A standby did not publish the rest of an earlier feed

Found by reading, and confirmed in the simulator.

**Symptom.** The standby's feed was 4 s or more earlier, and had ended when the active publisher failed. Viewers lost the rest.

**Cause.** Input that had arrived over 3 s ago was no reason to take over, although a successor
[adopts its predecessor's deadlines](takeover-discarded-a-backlog.md).

**Fix.** Input also counts as publishable while the media after the newest commit can meet its deadline.

**Test.** `SuccessionTest.StandbyPublishesTheRestOfAnEarlierFeedLongAfterItsEnd`.
