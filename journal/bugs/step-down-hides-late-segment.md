# A publisher that stepped down forgot a late segment

Seen once in an independent test of the core: after an outage of 33 s, viewers skipped 2 s of a file, and both publishers exited
with 0. Neither directed runs nor 600 simulated outages repeated it, so the cause comes from reading.

**Cause.** A late commit counted only once three seeders had confirmed it, and the publisher stepped down 44 ms after it.

**Fix.** Media that has already missed a deadline under an earlier number also counts at a step-down. This costs nothing.

**Test.** `DeliveryMonitorTest.StepDownKeepsOnlyTheCommitsThatHaveMissedADeadline`.
