# A standby refused a takeover long after its own loss

Found by an independent test of the standby (`standby_refuses_takeover_long_after_its_loss`): up to 5.3 s later, instead
of 2.5 s.

**Cause.** The keyframe that ended its gap counted as another loss.

**Fix.** Only the loss counts. A gap now ends within 2.1 s of it, so the standby has the media again after 2.5 s.

**Test.** `TakeoverTest.StandbyFlagsAnotherEncodersFeedAndARecentLoss`.
