# A page that was opened during a long outage said "The stream has not started"

Found by an independent test of the clients (`page_says_not_started_during_outage`).

**Cause.** A viewer knew of a stream only from its commits, and those leave the seeders' window after 30 s.

**Fix.** A flag in the Welcome says that the seeder's newest commit ever does not end the stream. It is unsigned, and selects only
the text of the pages, the log and `/health`. Keeping the commit itself would also have changed where such a viewer starts.

**Cost.** One spare bit. A pool whose servers have all restarted knows of no stream, and says so.

**Test.** `StreamStateTest.ViewerThatJoinsAfterTheWindowHasExpiredKnowsThatTheSourceStopped`.
