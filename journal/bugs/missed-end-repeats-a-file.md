# A publisher that missed the end of its file's stream published the rest again

Found by an independent test of the core (`stale_standby_repeats_ended_stream`). It was cut off or paused until the next
stream had begun, and viewers got up to 10 s twice.

**Cause.** It took the new timeline for another encoder's, and played its file on from where it had stopped.

**Fix.** The next stream's commits name the timeline that has ended, and its length. The file is read unpaced up to there, and
no resume point precedes it. A publisher that was cut off before the first commit knows only the epoch, so it searches its file for
any ended stream that began with or after that.

**Cost.** Commits name only the latest end. [A later fix](fallback-discards-the-rest-of-a-file.md) limits the omission. A pipe
stays a live feed, for which a position on an ended timeline proves nothing, because the feed may have paused.

**Tests.** `SuccessionTest.PublisherThatMissesTheEndOfItsFileRepeatsNothing` and `PublisherThatMissesAllCommitsOfItsFileRepeatsNothing`.
