# No alert fired once all viewers had left a lossy seeder

Found by a test of the alerts on real processes. If only the path towards the viewers lost packets,
`BraidcastSeederLinkLossy` ended when the last one left, and the seeder's capacity was gone without a sign.

**Cause.** `BraidcastSeederUnreachable` exempted every seeder with recent loss, but the other alert continues only while
the seeder's own probes see that loss.

**Fix.** The exemption requires loss of the probes too.

**Test.** monitoring/alerts_test.yml, "all viewers have left a link whose loss the seeder's own probes do not see".
On real processes, the stream `abandoned` of tests/e2e/check_alerts.py. No viewer that had left returned within 225 s of
the repair, so the alert kept firing, until the fix of viewers-never-return-to-repaired-seeder.md.

**The alerts lapsed during a retry.** A viewer that retried the link for 5 s ended the alert, and too soon to raise the
other: in one of five runs at 8% loss, neither fired for about 20 s. While one fires, both now use the lowest connection
count of the last 15 s or two samples, so they end that much later after a repair. Using that minimum always would let one
low sample start an alert, and `keep_firing_for` makes a Prometheus before 2.42 refuse the file. Test:
`test_an_alert_keeps_firing_while_viewers_retry_a_lossy_seeder`, of whose 18 cases 9 failed before.
