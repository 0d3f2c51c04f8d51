# The loss alert had gaps and false successors at long scrape intervals

Found by a review of the rules, and reproduced with promtool at intervals of 60 and 120 s. After all viewers had left a lossy seeder, no alert
fired for up to 20 s. `BraidcastSeederUnreachable` then fired although the latest sample showed that they had returned.

**Cause.** `BraidcastSeederLinkLossy` continued while a range of 1 minute had a sample with loss. At these intervals, it has one sample or none.

**Fix.** It also continues while the previous sample had loss, and while a return of viewers awaits its second sample.

**Tests.** `test_one_sample_without_viewers_does_not_make_a_lossy_seeder_unreachable` and `test_an_alert_keeps_firing_*`.
