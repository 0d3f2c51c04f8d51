# Up to 2 minutes before a switch were missing from the session log

Found by an independent test (`session_before_a_switch_is_not_logged`): after an outage of 0.5 s at a switch, 8 of 12 fans had 2 or 3 of their 40 segments in the report.

**Cause.** A seeder wrote a held report only at its connection's next report or end. With the final report lost, the connection lived on while the next session reported elsewhere.

**Fix.** Every 2 s, `SessionRecorder` writes the held reports that are 7 s old, or that have a due skip. It forgets one after 15 s, so that the connection's later timeout is not taken for that session's end.
Repeating the final report would not do: after the rebinding, the seeder would log it under the new stream.

**Cost.** One pass over a thread's reporting connections every 2 s, and one more line when a viewer changes the seeder that it reports to but keeps the connection.

**Tests.** `SessionRecorderTest.HeldReportIsWrittenWhenReportsStopAndALaterEndIsNotItsOwn`, `SessionLogTest.SessionBeforeASwitchIsLoggedWithoutItsFinalReport`.
