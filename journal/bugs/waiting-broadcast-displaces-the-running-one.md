# A waiting broadcast displaced the running one after a split or a pool's restart

Found by an independent test on real processes. A file with the next `--broadcast-id` waited in one of three sites. That site was cut off for 3 s, and afterwards the whole pool played the file instead of the live match. A restart of the seeders
did the same to about half of six streams. If the match was a file too, its publishers then exited with status 5, and 14 of its 25 s were never published, which was a regression of 0.4.1.

| symptom | cause | fix |
| --- | --- | --- |
| The split | The waiting publisher began after 1.5 s without a report of input, by the votes of the three seeders that it still reached. Its epoch was the higher one. | `InputReportMonitor` counts that time only while most of the seeders that voted during the broadcast are live. |
| The restart | The 1.5 s had elapsed during the outage. | They begin again at each contact. |
| The abandoned file | It was spared only if the other broadcast named its very last segment as the predecessor. Across a split, that names an earlier one. | Any earlier predecessor counts, unless the other broadcast has seen the file's stream end. |

A standby still takes over in a minority, because both sides then publish the same media. Only another broadcast needs the majority.

**Options.** Comparing the count of live seeders with its peak fails in a large pool, whose slow heartbeats expire after the 1.5 s. Comparing the present voters fails too, since seeders of the minority replace the lost voters while the last reports
of input are still arriving. The sample is therefore 3 to 6 s old. A timeout after which the minority begins anyway would only move the fault to longer splits. Letting the older broadcast win when the network heals would cut off the other one for its side's viewers.

**Cost.** If half of the seeders fail for good together with an unended broadcast, the next publisher waits until it is restarted.

**A regression of the first fix.** I had also made a new process wait 1.5 s from its first contact, and called that a small cost. A tester showed that it cost the first segment of every match that follows a network input, which has no end. Only a publisher
that has seen the other broadcast running now waits (`BroadcastThatStoppedLongAgoDoesNotDelayTheNext`).

**A regression of the second fix.** A process that started during a dropout of 1 s took that for a long silence, and displaced the match (`core4_waiting_broadcast_start_displaces_match`, 6 of 8 streams). Both fixes had ignored the age of the newest commit.
A new process now counts the silence from where the segment after that commit would have ended. An outage of the pool makes a commit older than the input, so a file counts from its own first contact, as does any input if the seeders cannot date the commit.
A commit that is over 30 s old delays nothing (`BroadcastThatStartsDuringADropoutOfTheRunningOneWaits`). A process that reaches restarted seeders before any of them has a commit still begins at once, as the pool's first publisher must.
On real processes, the dropout then displaced 0 of 8 streams, and the restart 1 of 8 (`KnownIssueBroadcastThatReachesRestartedSeedersFirstDisplacesTheRunningOne`). A wait there would cost every first live stream its start.

That fix has a cost, which a tester measured on real processes. A live broadcast that starts under 1 s after the previous publisher's exit has its first commit after 2.2 s instead of 0.55 s.
Viewers with a delay of 2 s then skip its first 1 to 2 s, and in some runs on a busy machine those with the default delay skipped one segment. The skips are reported, and a displaced match is worse.

**Its cost is open.** A live pipe that starts under 1 s after the previous publisher's exit has its first commit after 2.2 s instead of 0.55 s. On real processes with over twice as many runnable tasks as cores, 10 of 16 viewers at the default delay
skipped that segment, and reported it. With about half that load, 0 of 36 did, and the simulated viewer plays it too. The mechanism is not traced. A shorter wait would bring the displacement back, which is worse, and later deadlines would break `live_edge`
(`KnownIssueWaitForThePreviousBroadcastCostsTheFirstSegmentAtAShortLiveDelay`).

**What remains.** If the running broadcast's publishers are all in the minority, the waiting one begins, as it must if they have failed. A displaced file then follows it. Once, after two restarts of the pool, a displaced live broadcast continued its own
timeline, and a viewer reported a gap of 20 s for 11 s. That was not traced, and the displacement that led to it no longer occurs there.

**Tests.** `BroadcastTest.WaitingBroadcastThatIsCutOffFromMostSeedersKeepsWaiting`, `WaitingBroadcastDoesNotTakeAnOutageOfThePoolForAnEnd` and `FileThatASplitHasDisplacedPublishesItsRest`. The tester's three scripts pass.

## A displaced file repeated 9 s after a long broadcast

The same tester paused a file's publisher for 3 s, so that the waiting broadcast began. If that had over 512 segments, the file then resumed 9 s early, with no report and exit status 0. With 0.4.0 it lost its rest instead.

**Cause.** `StreamTracker` evicted the file's own last commit, and the file then began at its oldest buffered segment.

**Fix.** A finite input keeps its newest own commit, and the next commit, which shows that another broadcast stopped it. Without the second, a takeover within that broadcast would have made the file look abandoned.

**Test.** `BroadcastTest.DisplacedFileContinuesAtItsNextByteAfterALongBroadcast`. The tester's script passes.
