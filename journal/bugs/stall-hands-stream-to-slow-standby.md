# A short stall handed the stream to a standby that could not carry it

An independent test of the remedy for [slow servers](slow-servers-counted-as-live.md) found it (`stall_hands_stream_to_slow_standby`).
A congestion of 2.3 s, which costs nothing without a standby, cost two or three segments beside one whose uplink is slower than the stream.

**Cause.** A standby sends no media, so nothing showed its rate until it had taken over and stalled too.

**Fix.** When the active publisher [measures its uplink](slow-uplink-stops-small-seeders.md), the seeders tell the standby, which
probes its own. That takes less than the stall timeout, so no takeover waits for it. A publisher whose link has just carried under
one copy begins no epoch. In 27 simulated combinations of rates, phases and round trips, skips fell from 55 to 1.

**What failed.** A link of 1 Mbit/s dropped nearly all queries during the padding, so the probe gave no result. Queries before and
after the padding now replace lost ones.

**Cost.** While commits are late, a standby sends twice the stream's rate for 350 ms every 5 s.

**Test.** `SlowNodeTest.ShortStallDoesNotHandTheStreamToASlowStandby`.
