# After a restart of all servers, a recorder's gap was off by seconds

Found by an independent test of the clients. A gap of 7 s in a live feed was reported as 11 s if the live delay rose from 4 to 8 s, and as
5 s if it fell to 2 s. With one delay, some gaps were off by up to 839 ms.

**Cause.** Between two timelines, the gap was the difference of two release times, which include each run's live delay and release guard.

**Fix.** It is the difference of the ingest times, or of the stream's timestamps if those continue.

**Tests.** `RecordingEndTest.MeasuresTheGapBeforeANewTimelineByTimestampsThatContinue` and
`RecordingFileTest.SavesTheIngestTimeInsteadOfTheTimeOfTheWrite`.
