# A standby lost the start of its file in an outage before the first commit

Found by an independent test of the core. After an outage of 15 s, 25 of a file's 32 s were published, and `publish` exited with 0.

**Cause.** A standby reads its file whatever the seeder count, and paused it only behind a commit that it had matched. Without one,
the buffer evicted all but the last 8 s.

**Fix.** While no stream is open, the file pauses 2 s after the end of its first buffered segment, until there is a commit to follow or the
standby publishes. This costs nothing. During another input's unfinished stream, the file still plays like a live feed.

**Test.** `PublisherReturnTest.FileOfAStandbyWaitsDuringAnOutageBeforeTheFirstCommit`.
