# `BraidcastSeederLinkLossy` can outlast the repair of the link

Found by tests/e2e/check_alerts.py, in one of five runs: the last viewers left as the link was repaired, and none retried within the 45 s in
which the check expects the alert to end.

**Cause.** Only viewers measure a loss that spares the seeder's probes. While none uses the seeder, its metrics are the same with and without the fault.

**No rule can fix it.** The expected failure has the same samples, up to the viewers' return, as
`test_an_alert_keeps_firing_while_viewers_retry_a_lossy_seeder`, in which the loss continues and an alert must fire. Ending this alert sooner
[raised `BraidcastSeederUnreachable` instead](lossy-seeder-called-unreachable.md). Viewers would have to retry a lossy seeder more often, at the
risk of their playback, which was not attempted.

Since the alert [holds until viewers return](lossy-alert-lapses-between-retries.md), it outlasted those 45 s in one of two runs, at 8% loss.
The hold also covers a seeder that keeps up to a tenth of its viewers, so this may be more frequent than before.

**Resolved** in 0.4.0 by [exporting the evidence](../alert-evidence.md).
