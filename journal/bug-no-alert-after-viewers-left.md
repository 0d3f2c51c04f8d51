# No alert fired once all viewers had left a lossy seeder

Found by a test of the alerts on real processes. If only the path towards the viewers lost packets,
`BraidcastSeederLinkLossy` ended when the last one left, and the seeder's capacity was gone without a sign.

**Cause.** `BraidcastSeederUnreachable` exempted every seeder with recent loss, but the other alert continues only while
the seeder's own probes see that loss.

**Fix.** The exemption requires loss of the probes too.

**Test.** monitoring/alerts_test.yml, "all viewers have left a link whose loss the seeder's own probes do not see".
On real processes, the stream `abandoned` of tests/e2e/check_alerts.py. No viewer that had left returned within 225 s of
the repair, so the alert kept firing: see bug-viewers-never-return-to-repaired-seeder.md.

**Still open.** When viewers retry a link that is still lossy, one alert ends before the other fires again. In one of
five runs at 8% loss, neither fired for about 20 s. Its expected failure is
`test_an_alert_keeps_firing_while_viewers_retry_a_lossy_seeder`, on synthetic series: a retry of 5 s silences both for 25 s.
