# `BraidcastSeederUnreachable` can fire if viewers have more candidates than the rules assume

Found by reading the viewer's candidate pool for [this fix](alerts-misread-gaps-between-probes.md). The alert fires between two bursts of probes,
for a healthy seeder that no viewer uses. It takes viewers that joined together.
On real processes, it fired briefly for 9 of 100 seeders that 160 viewers all listed. One run with 26 of 40 seeders stopped did not show it; only promtool does.

**Cause.** The rules derive the probe cycle from the running seeders, up to 60. Viewers also probe stopped seeders, and all bootstrap seeders even beyond 60.
No metric of a seeder shows their candidate count.

**Not fixed.** Without the limit of 60, a firewall would go unreported for half an hour in a pool of 600. Assuming 60 candidates always would delay
the alert by almost 3 minutes in small pools too.

**Resolved** in 0.4.0 by [exporting the evidence](../alert-evidence.md).
