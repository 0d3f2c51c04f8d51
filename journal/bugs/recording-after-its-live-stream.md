# The recording of a stopped live stream was not published

Found by an independent test on real processes (`publish_recording_after_live_stream_is_not_published`): `publish` sent only an end marker, and exited with 0.

**Cause.** A network stream has no end, so a publisher without a broadcast ID continues it. The [bisection](file-after-a-live-feed.md) found the last commit at the end of the recording, and nothing was left to publish.

**Fix.** At first, a file without `--standby` was aligned with a live run by its timestamps only if it had bytes after that run's last commit. An age limit was not used, because the test failed after a pause of 2 s too,
and a file that continues a failed feed may start later than that. The bisection was then removed, because it also delayed takeovers.

**The complete recording.** One that begins with the stream's first byte matches by its offsets, without a bisection, and still published nothing. The bytes cannot tell it from a takeover, but the outcome can: a takeover that adds no byte is useless.
A file is now a replay if its process started after the live stream's last commit, it has no broadcast ID, and one of these holds:

| condition | why |
| --- | --- |
| The file ends with that commit. | A recorder's copy. A shorter file was already a replay, and so was the same file after a stream with an end. |
| The commit is older than the file's rest, at the stream's mean bitrate, plus 30 s. | An encoder's own recording goes on for seconds after the publisher has stopped. Nobody takes over from a feed that would have ended. |

The rule covers standbys too. Otherwise the standby of a replay would seek to the end of the file before the primary's first commit. A fixed age limit was rejected, because a takeover in the middle of a long file may come minutes late.

**Cost.** A late takeover near the end of a file repeats the file behind a gap of unknown length. A longer recording that is replayed sooner still continues the stream, because that is what a takeover looks like. It now logs a warning with the omitted bytes.

**Tests.** In `SuccessionTest`: `FileThatEndsWithinAStoppedLiveStreamPlaysFromItsStart`, `CompleteRecordingOfAStoppedLiveFeedIsReplayed`, `RecordingIsReplayedBesideAnIdleLivePublisherAndContinuedByItsStandby`,
`LongerRecordingContinuesALiveFeedWithAWarningOnlySoonAfterItsEnd` and `FileThatAddsNothingOnlyEndsALiveStreamThatItHasFollowedOrThatItNames`.
