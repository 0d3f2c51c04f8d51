# The rate of a short congestion stayed for 30 s

An independent test of the [uplink measurement](slow-uplink-stops-small-seeders.md) found this regression
(`uplink_limit_outlasts_congestion`). A link that had been slow for 4 minutes fell to one copy for 5 s, and then recovered completely.
Distant seeders' viewers skipped most of the next 28 s.

**Cause.** The interval of the probes grew with the time for which the link had been slow at any rate, also across pauses of under 60 s.

**Fix.** It grows with the time for which the link has stayed within 30% of one rate. In two simulations each, skips from 6 s after the
recovery fell from 19 and 23 to none, and those of four congestions 50 s apart from 48 and 43 to 22 and 24.
A stalled publisher also probes every 4 s. After eight long congestions that left one copy, those late skips fell from 66 to 15.

**Cost.** A link whose rate keeps changing, or that stalls the stream, is probed more often.

**Tests.** `SlowNodeTest.ShortCongestionOfASlowUplinkLeavesNoLimit` and `StalledPublisherDetectsTheEndOfALongCongestion`.
