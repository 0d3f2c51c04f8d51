# The recording of a stopped live stream was not published

Found by an independent test on real processes (`publish_recording_after_live_stream_is_not_published`): `publish` sent only an end marker, and exited with 0.

**Cause.** A network stream has no end, so a publisher without a broadcast ID continues it. The [bisection](file-after-a-live-feed.md) found the last commit at the end of the recording, and nothing was left to publish.

**Fix.** At first, a file without `--standby` was aligned with a live run by its timestamps only if it had bytes after that run's last commit. An age limit was not used, because the test failed after a pause of 2 s too,
and a file that continues a failed feed may start later than that. The bisection was then removed, because it also delayed takeovers.

**Not changed.** A recording that begins with the stream's first byte matches by its offsets, without a bisection. Its replay needs a `--broadcast-id`.

**Test.** `SuccessionTest.FileThatEndsWithinAStoppedLiveStreamPlaysFromItsStart`.
