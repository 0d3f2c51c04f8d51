# A congestion that had ended delayed a takeover

An independent test of the [standby's probe](stall-hands-stream-to-slow-standby.md) found this regression
(`ended_congestion_delays_takeover`). When the active publisher died just after a short congestion of both uplinks, the standby took
over after 2.7 s, and viewers skipped up to 3 s.

**Cause.** A probe that delivered under one copy prevented an epoch for 3 s, also when no other publisher was left.

**Fix.** It does so only while the seeders report another publisher, stalled or not. In 36 simulated combinations of rates, queues,
phases and round trips, skips fell from 46 to 13. The same number with a standby that stays slow cost one skip, as before.

**Test.** `SlowNodeTest.CongestionThatHasEndedDoesNotDelayATakeover`.
