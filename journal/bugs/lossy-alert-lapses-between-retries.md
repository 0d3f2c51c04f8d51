# The loss alert lapsed between the viewers' retries

Found by an independent test of the operator's tools. With a lasting loss of 30% towards viewers, `BraidcastSeederLinkLossy` ended in 7 of 12 pools.
`BraidcastSeederUnreachable` replaced it, or no alert fired for up to 131 s. With promtool, the same happened at once at scrape intervals of 60 and 120 s.

**Cause.** It continued for one minute after the last report of loss, and only without any connection. The viewers' retry delay grows to about
10 minutes, and at long intervals a range of one minute has one sample or none.

**Fix.** It continues for 15 minutes, while the seeder has at most a tenth of its expected connections.

**That alone failed** in 13 of 16 pools on real processes: all viewers left within 10 s, before the alert had begun. It now also begins when all
have left after a report of loss (`test_a_seeder_that_viewers_leave_before_its_loss_has_lasted_is_lossy`).

**Cost.** It can [outlast a repair](lossy-alert-ends-late.md) by that long if no viewer returns.

**Tests.** `test_a_seeder_stays_lossy_through_the_longest_retry_delay`, `test_one_sample_without_viewers_does_not_make_a_lossy_seeder_unreachable` and
`test_an_alert_keeps_firing_*`. A case of monitoring/alerts_test.yml required the wrong alert for such a seeder, and now requires this one.
