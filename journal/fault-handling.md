# Combined faults

All figures are simulated unless they name the audit, which runs real processes on one machine.

## Problem

Each single fault passed its test, but 900 random schedules of 2 to 7 faults broke `deadline` 15 times, `recovery` 21
times and `replication` 4 times. The schedules use pools of 3 to 16 seeders and 4 viewers, and one fault hits up to half
of the pool plus one. The regression tests are in `tests/sim/recovery/combined_fault_test.cpp`.

## Causes

| symptom | cause | remedy |
| --- | --- | --- |
| A viewer stops playing and reporting. | Two corrupt packets excluded a seeder for 10 minutes. After a few corruptions of under a second, the viewer had excluded the whole pool. | Exclusion for corruption or loss is a preference. A starved viewer uses such a seeder and counts corrupt packets as lost. One with under four senders retries after 15 s. A false clock stays a hard exclusion, because no hash detects it. |
| Skips continue after all senders fail. | Silence counted against a sender only during steady contact with others, and probes alone were too sparse. The probe backoff had also run out in a pool of three, which always lacks a fourth sender. | A Welcome from after the silence began adds a sender at once, and such tickets rank first. Starvation restarts the backoff. |
| One skip after a successful failover. | The repair budget still counted jobs that had died with the last sender, and the repair of a later segment held the pacing queue. A new sender's first answer was also taken for the end of a common delay, which gave it a timeout margin of 625 ms. | Losing the last sender clears the budget. Earlier segments go first. Only a sender from before the silence can show a common delay. |
| All senders are alive but cut off from the publisher. | Nothing told the viewer, which probed every 2.5 s. A sender with the first parts of the newest segment did not count as lagging. | An overdue commit makes probing urgent. A sender without the last part 400 ms after the commit is lagging. |
| A skip is reported up to 9 s late. | The timeline moves only on signed records, and the commit never came. | A segment that most senders announce, or that was announced before all of them failed, is reported at its predicted deadline. |
| A 2.5 s pause costs a segment that was due 2.8 s after it. | Statuses that had waited in the socket became round trips of 2 s, so the next segment looked infeasible. | A timeout that is overdue by 400 ms marks a pause, and samples that span it are discarded. |
| A split network costs 4 segments. | Old-epoch entries that no remaining sender held were scheduled, and released, ahead of the new epoch's. | Entries that the other epoch covers are superseded and not fetched. |
| A viewer learns of the new epoch 10 s late. | In a small pool, routine probes also went to its own senders, all on the old side. | Routine probes skip the senders while another candidate is alive. |
| `small_caps` skips a segment on some seeds. | Seeders of 1 Mbit/s offer their whole cap as a burst limit to every viewer, so six senders seemed enough and were 100 to 500 ms late. | The burst limits must add up to twice the demand. |

The skip reason `congestion` was given for every abandoned download. It now requires that rate control was the limit.

## Wrong guesses

- Reports were first kept in strict order of segment numbers, with the delay documented. The audit then found a report
  2.8 s late, behind old-epoch segments that were still being played. Such reports now leave at their deadline.
- The time of a segment's announcement looked like a good bound on its ingest time. After a pause the viewer sees the
  announcement seconds late, so the bound is the last time at which it was still unannounced.
- Restarted seeders first fetched all but the newest four segments in a random order, so that they could serve each
  other. That broke newest first for no gain when the publisher has the window, so it now applies only to segments that
  peers alone hold. It cleared two of the five schedules that it was tried on.

## Checker

`deadline` took the playback of a later number as proof that the viewer knew of an earlier segment. That is false for a
segment that the old publisher published in a split network, and that the new epoch does not follow. Such a segment
needs no report.

## Results

On 1,000 fresh schedules, none broke `deadline`, 1 broke `recovery` and 6 broke `replication`. On 400 more with lossy
viewer links and viewer faults, 1 broke `replication`. The random-scenario test passed 999 of 1,000 seeds. These runs
preceded the remedies for report order, routine probes and `small_caps`. The last raised the passing seeds of `small_caps`
from 197 to 199 of 200.

## Restoring copies in small pools

Tracing each seeder's segment count and pending jobs showed that 5 of the 7 `replication` failures of a batch with 3 to 6
seeders were defects, not the lack of capacity that had been assumed.

| symptom | cause | remedy |
| --- | --- | --- |
| A restarted seeder stops at half of the window. | Announcements counted only near a signed number, and no record names the epoch before the previous one. | It fetches one such segment for each sender. Its signature makes the neighbors count. |
| Restarted seeders never ask the holders. | The new publisher had heard only empty seeders, so its epoch named no predecessor. | In a pool of up to 10, a new member in an epoch's first 32 segments makes seeders consult their peers. |
| 9 segments a second without a publisher. | Three concurrent fetches, at round trips of 60 to 85 ms. | Eight, and four more for segments with a sole holder. With three for those, two other schedules failed; 4 to 8 gave equal results. |
| The sole holder is saturated. | It also sent half of the parts that the origin had. | Catching up asks the origin first. |
| `recovery`: a viewer's only sender has 15% loss. | Starvation compared only burst limits, so the avoided seeders stayed unused while rate control lowered the rate. | A sole sender with over 5% loss counts as starvation. |
| A report of the audit's `split_network` is 73 ms late. | The viewer found the new epoch after 5 s. Probably its first probe came before that epoch's first commit, and the next up to 3.75 s later. | A Welcome that names a newer epoch raises the probe rate for 3 s. Seed 3 then passed, in one run. |
| A false `upload_cap` violation. | One flipped bit turns a media packet's type into a Welcome's. | The checker ignores datagrams above the largest Welcome's size. |

Three ideas for the sole holder cleared no schedule: no job timeouts while the peer keeps sending, disjoint fetch orders
by member index, and a random order for the newest four segments too. Only the last was kept: it avoids
asking the holder for the same four segments once for each seeder.

`replication` failed in 7 of 600 schedules before, and in 2 of the same 600 after. It failed in 2 of 500 fresh ones, which
broke no other promise. Seed 161 of the random-scenario test passes; which change cleared it was not isolated.

## What remains

- `replication`: the failures that remained here are resolved in replication.md, under "Cooperative restoration".
- `deadline`, in the checker: it identifies a segment by its source media. If two epochs number the same media, and a
  viewer plays one copy and reports the other as `superseded`, as documented, it counts "both played and skipped". That
  occurred in 1 of about 1,350 schedules.
- `deadline` in a split network: random probes give no bound on when a viewer finds the other epoch.
- `recovery`: an earlier batch had a schedule in which 29 of 30 seeders were down, and the viewer took 1.9 s to find the
  last. It was not run again.
