# `watch` reports a lack of capacity after a restart of an idle pool

Found by the check of the package upgrade under systemd. It is still open. A viewer that starts while all servers restart logs
"the seeders have no capacity for this viewer", although the pool is idle. It then retries, and plays.

**Cause**, from reading the code. A seeder that drains or catches up offers no rate. `AdmissionController` logs that message
whenever a new viewer has had too few grants for a second, even if no seeder has refused it.

In simulation, it showed when the seeders were stopped gracefully and the publisher restarted too, and not when they were killed.

**Expected failure.** `StreamStateTest.KnownIssueViewerOfARestartedIdlePoolLogsALackOfCapacity`.
