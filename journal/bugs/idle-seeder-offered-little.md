# An idle seeder on a busy host offered half of its cap

`test_status_lists_the_pool_from_one_seeder` failed once on a fresh clone: a seeder without viewers offered 41 of its 100 Mbit/s.

**Wrong guesses.** The peers' reservations after the kill, scaled up by the three-thread seeder's budget: 96 surveys all showed 90, and so did 48 with
pauses of the processes. The uplink estimator was the next suspect.

**Cause.** On two cores with 14 busy loops, 22 of 100 runs offered under 90, down to 47. A log line showed the CPU estimate as the limit. The thread ran
for about 1% of the time and waited for a core after each wakeup, which counted as a utilization of 7 to 9%. That is above the 5% under which the
capacity is unknown. With no viewer to measure, the estimate was its floor of 200 Mbit/s per core, times a third of a core. `status` therefore
understated an idle pool, just when the runbook's capacity check reads it.

**Fix.** The capacity is unknown while the thread runs no more than its base work, its grants are below its fixed work, and nothing has waited.

**Test.** `CpuEstimatorTest.LateWakeupsOfAThreadWithoutViewersLimitNoCapacity`. The end-to-end test is unchanged.
