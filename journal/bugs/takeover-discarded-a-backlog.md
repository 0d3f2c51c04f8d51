# A takeover discarded the predecessor's backlog

Found by an independent test of the takeover fixes: `takeover_discards_delayed_backlog.py`. The fix for a feed that waits
for its comparison had caused it.

**Symptom.** The active publisher was killed while it caught up at 1.5 times real time. Its standby skipped 3 s that it had.

**Cause.** Only a publisher's own wait was added to its ingest times, so the standby's input counted as overdue.

**Fix.** A successor whose next byte is overdue adopts the delay between that byte's arrival and the predecessor's end.

**Cost.** A standby whose feed is over 3 s earlier also catches up at a higher rate now, instead of skipping.

**Test.** `SuccessionTest.StandbyContinuesANewFeedAfterARestartOfAllServers`. A publisher's own wait [no longer makes a backlog](backlog-played-after-its-deadline.md).
