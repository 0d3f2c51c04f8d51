# Viewers did not return to a repaired seeder, so its alert kept firing

Found by an independent review of the changed tests. Once all viewers had left a lossy seeder, `BraidcastSeederUnreachable`
outlasted the repair until new viewers joined, or by up to 10 minutes.

**Cause.** Three things never expired: the exclusion of a seeder that the viewer once avoided, the loss that the viewer
measured last, and, while any probe was lost, the loss that the seeder advertises.

**Fix.** The viewer's two expire after a random time that grows with the pool and with each failed retry; docs/fetching.md has the
values. The seeder discards its figure when its probes stop losing packets, and lets it fade otherwise. In three simulations, the
first viewers came back 8 to 13 s after the repair.

**What failed.** The viewer's part alone took 46 s, because the advertised loss fell by only 4% a second. Ignoring all three
made viewers retry a lossy seeder without limit.

**Cost.** 30 simulated viewers retried a seeder with 30% loss 34 times in 5 minutes, with no skip. Their reports can keep
`BraidcastSeederLinkLossy` firing where `BraidcastSeederUnreachable` used to replace it.

**Tests.** `RepairedSeederTest`, `CapacityEstimatorTest.ForgetsTheLoss*`, and outside CI the stream `abandoned` of check_alerts.py.
