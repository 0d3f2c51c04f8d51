# A process of idle priority counted as a seeder's load

Found by an independent test of [the report of a shared core's load](busy-pool-fault-before-a-segment.md), which caused it:
`idle_priority_process_triggers_backlog_cutoff.py`.

**Symptom.** Four seeders used about 40% of a core, and reported 74 to 85% beside a SCHED_IDLE process. After a restart of 0.5 s,
at least 215 of 220 viewers dropped a segment.

**Cause.** /proc/stat counts such a process as user time, although any seeder preempts it.

**Fix.** Other processes add at most the ratio of the thread's run-queue delay, from /proc/thread-self/schedstat, to its CPU time.
That ratio was measured once for each case, with four seeders on one core:

| viewers | other process | core's utilization | ratio |
| --- | --- | --- | --- |
| 220 | none | 48% | 0.4 |
| 220 | SCHED_IDLE | 90% | 0.3 |
| 220 | nice 19 | 85% | 0.75 |
| 220 | default priority | 84% | 1.5 |
| 500 | none | 68% | 1.2 |

The script now shows 21 to 42% and no skip, in two runs. `restart_of_a_busy_pool_skips_segments.py` and
`busy_pool_on_lossy_links_breaks_recovery.py` still pass, at about 85% in one run each.

**Cost.** Each serving thread reads one more file ten times a second. A lightly loaded shared core can be understated: 23% for 36%.
A process at nice 19 does delay the seeders, and still raises their report from 36% to about 60%; two viewers skipped in that run.

**Test.** `CpuEstimatorTest.RunQueueDelayLimitsTheLoadOfOtherProcesses`. The simulator reports no run-queue delay, so it has no such limit.

**Still open.** /proc/stat separates only the user time of a process at nice 19. With seeders at 43%, the script's process took 26% there
and 19% in system calls, and the seeders reported 62%; no viewer skipped. Dividing the system time in the ratio of the user times would
give 11% for those counters, because a seeder spends over nine tenths of its time in the kernel. That would hide a busy pool, so it was
not adopted. Since 0.4.0, [no alert uses that estimate](../alert-evidence.md).

Reading the system time of each process with a positive nice value was measured too, as a prototype in Python. One pass over /proc/PID/task/TID/stat took 120 ms of CPU time for 2,357 threads, and the estimate is updated ten times a second.
In a PID namespace, as in a container, /proc listed none of the other processes while /proc/stat still counted them. There, no interface attributes the system time at all.
