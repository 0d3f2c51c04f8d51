# A missed broadcast without an end left no gap

Found by an independent test (`missed_interrupted_broadcast_has_no_gap`).

**Symptom.** A viewer played the end of one broadcast, missed a live one that was stopped by SIGTERM, and continued with the third. It emitted no `gap`, although 6 s had been published in between.

**Cause.** A commit's history names only a stream that has ended. `classify_next_stream` took an empty history after a played end for proof that nothing lay in between.

**Fix.** If the next stream's epoch names a later predecessor than the played end, the gap has no maximum. The missed broadcast's length is unknown, so it has no `skipped` event.

**First attempt.** Any empty history gave that gap. A recording that was continued on the state directories of 0.3.0 then had one although nothing was missing, because that version saved no checkpoint.

**Limit.** After a restart of all servers without their state, the epoch names no predecessor, and a broadcast that the viewer missed before that still has no gap.

**The waiting viewer.** A viewer that had played nothing has no end to compare with, so it reported nothing, or a gap whose maximum covered only the next broadcast. Its first played commit also names the predecessor's last segment.
That number is about the Unix time of its epoch, so it shows whether the broadcast was published during the wait, as does the epoch of an idle publisher in a Welcome. The gap then has no maximum.
A number that is ahead of the clock dates nothing. After a takeover in the next broadcast, or after its end, no commit names the missed one, and it still has no gap.

**A regression of that fix.** A Welcome has no commit either once a stopped broadcast has left the window, and its publisher's epoch then passed for an idle one. Every viewer that joined over 30 s after a match reported a gap before the next
(`fixcore_waiting_viewer_reports_false_gap`, an independent test). An epoch now counts as idle only if no Welcome for it has `has_open_stream` (`WaitingViewerReportsNoExpiredBroadcastWhosePublisherIsIdle`).
The cost is that a missed broadcast has no gap if its epoch began before the wait and followed a broadcast without an end.

**Tests.** `TwoStreamTest.GapIsUnknownAfterAMissedBroadcastWithoutAnEnd`, `StreamBoundaryTest.WaitingViewerReportsAGapForAnUnendedBroadcastThatItHasMissedWhole` and `WaitingViewerReportsNoUnendedBroadcastThatStoppedBeforeItsWait`.
