# A lossy seeder with viewers also raised `BraidcastSeederUnreachable`

Found by tests/e2e/check_alerts.py, in three of four runs: at 8% loss, it fired beside `BraidcastSeederLinkLossy` for a seeder
with up to 7 connections.

**Cause.** While either alert fires, both use the lowest connection count of the last 15 s. Two moments without a viewer
therefore started the second alert.

**Fix.** It does not fire while `BraidcastSeederLinkLossy` does. That condition within its `for` would leave 20 s without any
alert once the reported loss has faded, so a record measures the duration instead.

**Test.** `test_a_seeder_with_reported_loss_is_not_also_unreachable`.
