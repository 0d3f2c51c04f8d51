# A new feed lost its start after a restart of all servers

Found by an independent test on real processes (`publish_restart_of_all_servers_drops_new_feed`). All servers and the encoder restarted 8 s into a stream, and 3 to 10 s of the new feed were lost, in some runs without a `skipped` event.

**Causes.** Both came with [the removal of the backlog](backlog-played-after-its-deadline.md). The new feed has the timestamps of a late copy, and the restarted seeders have only the last commit.

1. A publisher that had not seen the feed begin waited for the feed to reach that commit, and discarded what expired meanwhile.
2. One that had seen it begin left the comparison to the viewers. A late viewer or a restarted recorder lacks the digests of the stream's start, and omitted the feed as a possible repeat.

**Fix.** The publisher compares in both cases, and its new timeline names the compared run. If that comparison with an undated commit has made the input overdue, the backlog is kept.

| option | result (simulated) |
| --- | --- |
| The backlog counts from the start of the epoch, as it once did. | A standby that takes over during the comparison loses 2 s. |
| It counts from the arrival of the first segment. | Nothing is lost. This is the fix. |

**Cost, and what stays open.** The feed plays late by the length of the old stream, up to 12 s, until it has caught up. In the simulator, its first frame plays 11.8 s after its arrival.
Until the feed reaches the commit's timestamp, the publisher has the same evidence as for a late copy, which it must not publish. A timely decision needs the digests of the stream's start, which only some viewers have and no `EpochReport` carries.

A publisher that starts its epoch before any viewer has reported a commit has nothing to compare with. A late viewer then omits the feed's start, and reports that (4 s in the simulator). This fix does not change that case.

**A regression.** Any input counted as having waited for a comparison, because nothing is decided before its first whole segment. A pipe that started 9 s before the restarted seeders therefore played up to 9.8 s late, whatever its timestamps
(`core4_pipe_backlog_after_reboot_plays_late`, real processes). Only a wait beyond the first two segments counts now (`PipeThatStartsLongBeforeRestartedSeedersKeepsItsDeadlines`).

**Tests.** `SuccessionTest.NewFeedAfterARestartOfAllServersIsCompleteForEarlyAndLateViewers`, `StandbyContinuesANewFeedAfterARestartOfAllServers` and `KnownIssueNewFeedAfterARestartOfAllServersPlaysLate`.
