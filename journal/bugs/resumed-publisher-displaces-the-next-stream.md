# A publisher that resumed from a pause displaced the next stream's

Seen in an independent test of the takeover fixes, with a publisher that was suspended across the end of its stream.

**Cause.** Heartbeats from between the two streams waited in its socket, and said that the highest epoch had stopped. It kept that
flag when it learned of the next epoch, and passed that one at once.

**Fix.** The flag belongs to one epoch. A heartbeat that has waited for over 250 ms does not set it. Any later heartbeat repeats the
flag if it still holds, and otherwise the ordinary takeover applies.

**Tests.** `StaleEpochReportTest`.
