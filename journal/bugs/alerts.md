# Alerts fired without a fault, and missed some

Found by an independent test of the operator tools (`alerts_fire_at_common_scrape_interval`), and listed in alerts.md.
At a scrape interval of 15 s, a healthy stream raised a critical alert. The loss of a part of the audience raised none,
and a lossy link's alert ended when its viewers had left.

**Cause.** `rate` has no value with fewer than two samples in its range, which also silenced the other rules. No metric
told a viewer that leaves from one that is cut off.

**Fix.** Each range falls back to the latest samples. Seeders count connections that time out, for
`BraidcastViewersCutOff`, and export the loss of their own probes, which keeps the alert of a deserted link on. Loss
towards viewers alone still cannot be seen without viewers.

**Test.** The last four cases of monitoring/alerts_test.yml.
