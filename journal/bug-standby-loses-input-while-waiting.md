# A standby lost the start of its feed while it waited for the primary

Found by an independent test of the fixes (`standby_loses_feed_while_primary_waits`). The primary was killed late in its wait
for viewers, who then lacked the first 2 s.

**Cause.** [The standby's wait](bug-standby-precedes-the-primary.md) can last 5.3 s, and live input was skipped after 3 s.

**Fix.** That wait counts towards the wait for the resume point, whose backlog is published at 1.5 times real time.

**Cost.** The stream begins up to 5.3 s late and then catches up.

**Test.** `SuccessionTest.StandbyPublishesAllInputThatWaitedForAFailedPrimary`.

**Still open.** An independent test of this fix found two regressions, for which no fix has been tried. After a wait of over
3 s, the first segments play late (`standby_wait_delays_live_feed`). After one of 2 to 3 s, the first is skipped
(`standby_wait_skips_first_segment`). The change stays, because a fallback that replaces the program is worse.
