# The backlog of a busy pool cost later segments

Found in simulations, and confirmed by an independent stress test: `busy_pool_on_lossy_links_breaks_recovery.py`,
`restart_of_a_busy_pool_skips_segments.py`, `overload_outlasts_its_trigger.py` and `large_pool_does_not_recover_from_a_restart.py`.

**Symptom.** After a stall or a restart near 80% CPU, lossy viewers skipped segments for over 10 s.

## Causes and changes

Job traces of each skipped segment showed these.

| cause | change |
| --- | --- |
| A backlog raises the messages per viewer by a quarter, so it hardly drains. | `BacklogCutoff` drops the segments that the fault held up. |
| A request is acknowledged only with its burst, so a lost one was noticed after 1.2 to 1.7 s. | It is repeated once its answer is overdue. |
| After a skip, a viewer abandoned the next segment even with 75% of it, and last rounds had only three copies. | Segments after the cutoff need no reserve, and get their copies. |
| Below 60% CPU, or on a shared core, viewers met a restart with the timeouts of an idle pool. | A Reset says that the seeder is short of CPU time (one more byte). |
| Restarted seeders fetched the whole window ahead of their viewers' Hellos. | Only the four first-ranked seeders of a segment do. |
| Jobs 100 ms apart left in separate bursts. | Under CPU load, those 500 ms apart share one. |
| At 88%, two of six restarts and 2 s stalls still collapsed. | New viewers are admitted up to 85% of the CPU. |

## Results

Simulated `recovery` violations on fresh seeds: 8 seeders of 0.03 cores at 84%, and 600 viewers with 0 to 10% loss.
A viewer counts once for each sender.

| fault | 0.2.0 | now |
| --- | --- | --- |
| stall of 1 s | 4, 24, 0, 16, 8, 0 | none |
| stall of 2 s | 8, 60, 4, 8, 68, 0 | 0, 8, 0, 0, 12, 0 |
| restart | 1,182, 2,261, 694, 1,179, 1,853, 820 | 0, 0, 0, 0, 4, 0 |

On real processes, the lossy script had no late skip in three restarts, at 82 to 85%.

**Cost.** That pool admits 630 viewers instead of 680. Dropping also skips segments that would mostly have arrived: a 1 s stall
skips 1 to 223 instead of 3 to 16, and one of 1.5 s at 56% (360 viewers) 82 to 261 instead of 1 to 17.
These figures precede [a later fix](needless-backlog-drop.md), which delays the drop in pools that were not busy.

**Tests.** `CpuOverloadTest.RestartCostsLossyViewersAtMostTwoSegments` and `BacklogOfAPauseDrainsOnLossyLinks`. All tests of that
file with a busy pool now check the promises.

## What failed

- Taking 300 ms of silence for a stall dropped segments without any fault. The senders must report a backlog.
- Sending each lossy viewer's request twice raised the violations of six stalls from 96 to 336.
- No reserve even after a skip let the pool collapse, with over 2,000 violations.
- Admitting only up to 82% refused viewers in a pool that ran at 80%.
- Fewer duplicate Resets, Statuses, polls and probes gained nothing measurable.
- Replacing a lagging peer only if another is current: 600 seeders accepted viewers after 18 s, against 17 s without it. On otherwise
  idle cores 0.2.0 took 10 to 14 s, so that script's failure did not repeat, and these changes did not help it. Each is one run, or
  three of 0.2.0. Why it now takes longer was not traced. A later run passed after 21 s, on cores that were full before the restart.

## Still open

- See [the later fixes](busy-pool-fault-before-a-segment.md), and [the return of shed viewers](shed-viewers-return-late.md).
- Seeders of 0.03 cores can break `replication` after a restart: in 1 of 6 runs at 56%, and in 10 of 12 with 0.2.0.
