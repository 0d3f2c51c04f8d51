# Skips outlasted a slowdown under jitter or behind a shaper

**Found by** an independent test of links. Viewers skipped for up to 27 s after a kernel `tbf` had recovered, and for over a minute under 30 ms of jitter.

**Cause.** `LinkRecoveryDetector` gave no verdict, so the limits had to expire. Jitter made most probes look queued or slow. A shaper
passed for a shared policer, where the detector was off. Its bucket also let probes pass during the slowdown, and those wrong verdicts raised the backoff.

**Fix.** The detector allows for the jitter of the requests, which no queue of the downlink disturbs. And 2 s without a queue and with only random
loss count behind a policer too, with a backoff of at most 8 s. With real processes on one machine, the last skips behind the `tbf` come 1 to 8 s after
the recovery. Under jitter, the four 20 s periods after it have 53, 0, 0 and 0 skips, against 135, 53, 27 and 6.

**Cost** (simulated). Behind a policer that stays too slow, the viewer tries the stream's rate more often: `policed` in `shared_bottleneck` skips 1,441 segments
against 1,302. The TCP shares there and in `shared_policer` change by at most 0.06. The search `links` skips 8 of 578,853 before and after.

**What failed** (simulated). Without a backoff, the share beside 32 flows under CoDel and jitter rose from 1.5 to 2.6. Probes between trains gained nothing clear.

**Limits.** Behind a shaper, a few simulated viewers still skip over 8 s after the recovery
(`KnownIssueFewViewersBehindAShaperSkipLongAfterASlowdown`). Jitter in the downlink alone is not allowed for.

**Tests.** `LinkChangeTest.SkipsEndAfterASlowdown*`, `FewSkipsOutlastASlowdownOfALossyLinkBehindAShaper` and `LinkRecoveryDetectorTest`.
