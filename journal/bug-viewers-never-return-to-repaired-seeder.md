# Viewers do not return to a repaired seeder, so its alert keeps firing

Open. Found by an independent review of the changed tests. Once all viewers have left a lossy seeder,
`BraidcastSeederUnreachable` outlasts the repair until new viewers join, or by up to 10 minutes. At 8% loss it once began after
the repair, and still fired 70 s later.

**Cause.** Three things in `choose_sender_to_relieve` never expire: the exclusion of a seeder that the viewer once avoided, the
loss that the viewer measured last, and the loss that the seeder advertises, which needs reports of viewers to fall. In the simulator
(six seeders, three seeds each), no viewer that had left returned within 45 s at 20% utilization, and a few did at 27%.

**Tried.** Ignoring the first two changed nothing in the test below. Ignoring all three, or both losses, made viewers return. That
was not kept, because they would also keep retrying a seeder that is still lossy. The cost of that on bad links is not measured,
and each retry interrupts the alerts (bug-no-alert-after-viewers-left.md).

**Expected failures.** `RepairedSeederTest.KnownIssueViewersThatLeftForLossNeverReturn`, and outside CI the stream
`abandoned` of check_alerts.py. Its stream `lossy_to_viewers` has no exemption, so that check fails in runs in which all of those
viewers leave.
