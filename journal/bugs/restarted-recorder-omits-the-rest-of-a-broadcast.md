# A restarted recorder reported no skip for the rest of a broadcast

Found by an independent test on real processes (`core4_restarted_recorder_omits_rest_of_broadcast`), and also in 0.4.0. The recorder missed the last 12 s of a live broadcast, and the next had another ID. Its only report was a gap from 0.

**Cause.** The distance to another broadcast counts only that broadcast's position, because no commit names the length of one without an end. A running viewer reports the rest from its entries, but a restarted one starts with the next broadcast.

**Fix.** Before its first report, the recorder reports the media up to the newest commit of its saved timeline, if it has received one. That media is also in the gap's minimum.

**Limit.** A recorder that restarts after the next broadcast has begun may get no such commit. Its gap has no maximum.

**Test.** `ResumedRecordingTest.ReportsTheRestOfAnUnendedBroadcastBeforeTheNext`.
