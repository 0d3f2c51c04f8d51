# `watch` reported a lack of capacity after a restart of an idle pool

Found by the check of the package upgrade under systemd. A viewer that started while all servers restarted logged
"the seeders have no capacity for this viewer", although the pool was idle. Its page and `/health` use the same state.

**Cause.** A seeder that drains or catches up offers no rate, and `AdmissionController` took any shortage of grants for a
full pool.

**Fix.** If such a seeder has answered within 4 s, and none has refused the viewer or reported over 80% utilization, the
warning names that cause, and the state is not "pool full". A later answer of a full seeder changes both. Requiring a
refusal instead would miss a pool whose offers are all small. When and how the viewer retries is unchanged.

**Test.** `StreamStateTest.ViewerOfARestartedIdlePoolLogsNoLackOfCapacity` and `ViewerOfAFullPoolLogsALackOfCapacityWhileASeederRestarts`.
