# A restarted recorder reported no skip for the rest of a broadcast

Found by an independent test on real processes (`core4_restarted_recorder_omits_rest_of_broadcast`), and also in 0.4.0. The recorder missed the last 12 s of a live broadcast, and the next had another ID. Its only report was a gap from 0.

**Cause.** The distance to another broadcast counts only that broadcast's position, because no commit names the length of one without an end. A running viewer reports the rest from its entries, but a restarted one starts with the next broadcast.

**Fix.** Before its first report, the recorder reports the media up to the newest commit of its saved timeline, if it has received one. That media is also in the gap's minimum.

A second test (`fixcore_recorder_restarted_in_next_broadcast_omits_rest`) restarted the recorder after the next broadcast had begun, when it gets no such commit. That broadcast names its predecessor's last number, from which the recorder now estimates the rest.

A third (`lastcore_rest_of_broadcast_is_misreported`) showed that the target duration overstates segments that keyframes cut short: 21 s for 12.6 s. The estimate now uses the mean duration if the saved segment is in its timeline's first epoch.

**Open.** A takeover in either broadcast while the recorder was stopped hides that number, and no commit names the length of a broadcast without an end. The gap has no maximum then, as always
(`KnownIssueRestOfAnUnendedBroadcastWithATakeoverHasNoSkip`).

**Tests.** `ResumedRecordingTest.ReportsTheRestOfAnUnendedBroadcastBeforeTheNext` and `EstimatesTheRestOfAnUnendedBroadcastByTheNumberThatTheNextNames`.
