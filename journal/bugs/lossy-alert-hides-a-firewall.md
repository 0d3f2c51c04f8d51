# The loss alert hid a firewalled seeder

Found by an independent comparison of two versions of the rules over the same processes. If a firewall cut off a seeder after a loss, even a repaired one,
`BraidcastSeederLinkLossy` fired instead of `BraidcastSeederUnreachable`, and its advice does not help.

**Cause.** [An earlier fix](lossy-alert-lapses-between-retries.md) began the alert on any loss of the last 5 minutes and held it for 15, whether or not Hellos arrived.

**Fix.** Neither branch applies without Hellos. At first 30 s without one sufficed, [too little in a large pool](alerts-misread-gaps-between-probes.md). The alert begins only on a loss in the last minute or the previous sample.

**Limit.** If only the replies are blocked, within a minute of a loss or before viewers have returned, the metrics equal those of a lasting loss. The loss alert fires then.

**Tests.** `test_a_lossy_seeder_becomes_unreachable_when_its_hellos_stop`, `test_a_repaired_loss_does_not_explain_a_later_departure_of_all_viewers`
and a case of monitoring/alerts_test.yml. Each fails without the fix.
