# A link outage was blamed on the fan's device

Found by an independent test (`link_outage_is_blamed_on_the_device`). The project had recorded a second trigger: the schedulers called a segment that they gave up `late`, 48,476 times in one run.

**Cause.** `late` was both the reason for a pause and the default for anything else, and `audience-report` took it as evidence of a pause.

**Fix.** The schedulers' default is `incomplete`. They say `congestion` only with a sender and a measured rate below 1.5 times the stream's; over TCP, a full window used to suffice.
A reconnection keeps its documented event reason `late`. The session log gets `suspended` instead if the playout has seen a pause, or if a segment that was released in time became late
behind it. Only that, `player_stalled` and `write_failed` give the cause `device`.

**Cost.** Logs of 0.4.0 viewers, and of 0.4.0 seeders, which omit a reason that they do not know, now give `unknown` for a real suspension. They hold no evidence that tells it from an outage.

**What remains.** Skips over WebSocket can still be `congestion` on a fast link. On six links of the TCP model, the stricter condition changed no count: at 50 Mbit/s, 20% loss and 300 ms,
5 of 24 skips had that reason before and after. The guess that a full window alone caused them was wrong. The measured rate is low too while the connections stall
(`ReliableTransportTest.SkipReasonIsNotCongestionOnAFastLink`, which passes since [a later fix](retransmissions-pass-for-a-slow-link.md)).

**Tests.** `SessionLogTest.LinkOutageIsNotBlamedOnTheDevice`, `QualityMeterTest.LateSkipIsASuspensionOnlyAfterAPause`, `AudienceReportTest.DeviceIsTheCauseOnlyForAReasonOfTheDevice`, `ViewerFaultTest.AbandonedSegmentIsNotLate`.
