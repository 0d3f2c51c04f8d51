# A seeder that lost whole bursts raised no alert

Found by an independent test of the alerts, and repeated on real processes. A firewall dropped 30% of one seeder's `UDP_SEGMENT`
messages to the viewers of a 300 kbit/s stream. For 80 s its reported loss stayed at 0.3% or less, and 19 of 30 viewers kept it.
With `--no-gso`, the alert fired within 30 s.

**Cause.** A burst that is lost whole takes its Status with it. At a low rate the job times out before the next Status, so
it never counted as sent, and its packets never as lost.

**Fix.** A viewer keeps the latest job of 4 packets or more that timed out without any, and counts it as lost when a later
Status lists it. All viewers then left the seeder within 10 s, and `BraidcastSeederUnreachable` fired within 30 s. Gaps in the
Status numbers would need no state, but reordering and an overflow of the home link cause them too.

**Cost.** None showed in 40 fresh seeds each of `bench/search_scenarios.py`. Simulated skips without and with the fix: `brief` 40 and 40,
`hostile` 2 and 1, `links` 6,235 and 6,238, with the same number of broken promises.

**Test.** `LossMetricsTest.LossOfWholeBurstsExceedsTheThresholdOfItsAlert`; without the fix, the loss at 1 Mbit/s reads 0.
