# Viewers dropped a backlog that the pool could deliver

Found by an independent test of recovery: `backlog_cutoff_skips_at_low_utilization.py` and
`shared_link_outage_triggers_backlog_cutoff.py`. [The fix for busy pools](busy-pool-backlog.md) had caused it.

**Symptom.** At a third of the pool's CPU, a stall, a restart or an outage of all viewers' links cost lossy viewers up to seven
segments. 0.2.0 skipped none.

**Cause.** Any pool reports a CPU backlog while it catches up, and `BacklogCutoff` took that as proof that it could not.
Its limits also ignored the time that a long live delay leaves.

**Fix.** A pool that was not short of CPU time before the fault gets 0.45 or 0.9 s of delivery to reduce the lag. A live delay
above 4 s adds its excess to the lag limit and to the age of the segments that are kept.

Simulated on three seeds. The first rows have 1 to 3% loss and count skips. The last three have up to 10% loss and count
`recovery` violations.

| pool and fault | 0.2.0 | before | now |
| --- | --- | --- | --- |
| 38% CPU, restart after 1 s | 3, 4, 2 | 395, 245, 370 | 0, 2, 1 |
| 38%, stall of 2 s | 0, 0, 3 | 118, 254, 122 | 0, 0, 3 |
| 38%, stall of 6.5 s, live delay of 10 s | none | 1,677, 1,658, 1,753 | none |
| Shared core at 43%, links down for 2.2 s | none | 42, 78, 39 | none |
| Shared core at 45%, restart after 1 s | 16, 31, 3 | 300, 201, 280 | 11, 4, 1 |
| Shared core at 71%, restart after 1 s | 672, 872, 811 | 16, 408, 99 | 249, 747, 480 |
| Shared core at 71%, stall of 2 s | 42, 28, 32 | none | 27, 61, 86 |
| Shared core at 82%, stall of 2 s | 175, 76, 119 | 0, 0, 4 | 0, 0, 321 |

**Cost.** The last three rows. Six seeders that share a core at 71% report 14%, so their viewers now drop too late, and lose much of
what the earlier fix gained. Some stalls are worse than with 0.2.0.

**What failed.** Never dropping below a reported 70% gave 303 to 838 violations for those stalls. The reported utilization and the
queue delay do not tell a busy shared core from lightly loaded separate ones.

**Tests.** `SpareCpuTest`. `KnownIssueSpareCpuTest` shows two open faults: the fifth row's remaining skips, and late replication
after an 8 s outage of all seeders with a live delay of 20 s.

## Attempts at the open faults

Sums of six seeds. None was kept.

| fault | attempt | result |
| --- | --- | --- |
| Skips after a restart on a shared core | None | 68 |
| | A Hello is repeated after 350 ms, not 700 ms | 75 |
| | Viewers catch up at 2.5 times their share, not 1.5 | 17, but a 1 s stall at 82% breaks `recovery` with five seeds instead of four |
| Late copies after the 8 s outage, which need an audience: two viewers cause none | None | 10 |
| | The fourth-ranked seeder defers its spare copy too | 12 |
| | A seeder reads its sockets after 16 bursts, not 64 | 12, and 10 skips |
