# A waiting viewer made a stopped stream live again

Found by an independent test (`operator4_rolling_restart_revives_stopped_stream`). A match with a network input had stopped, and three viewers kept waiting. After a rolling restart, up to four of six seeders were
unhealthy and `refusing`, and lists had the match as live. 0.4.0 stays healthy.

**Cause.** A viewer's EpochReport gives a restarted seeder its newest commit. That path did not set the commit's time, so its age stayed 0, and the seeder waited to catch up with a stream that it took for running.
The seeder dates such a commit only if a peer has the stream's clock within 5 s of its start. My first test restarted the seeders every 5 s, always found that clock, and passed without the fix.

**Fix.** A viewer's commit counts as that of a stopped stream until a server sends a newer one. Dating it from its arrival was rejected by reading: the stream would be live for 10 s after each restart.

**What remains.** Without a waiting viewer, a restarted seeder knows nothing of a stopped default stream, so a rolling restart ends its `BraidcastStreamStopped` (`operator4_rolling_restart_ends_default_stream_alert`).
Named streams have a report beside the catalog's digests. The default stream would need a new field there, which was not attempted.

**Tests.** `SeederReportTest.WaitingViewerDoesNotMakeAStoppedStreamLiveAfterRestarts`, and the expected failure `KnownIssueRollingRestartForgetsAStoppedDefaultStream`.
