# Viewers that awaited a stream took an idle pool for a full one

Found by an independent test of stream starts: `waiting_viewers_refuse_idle_pool.py`.

**Symptom.** If the first commit came early, 11 of 20 viewers logged a lack of capacity at 1% utilization and left their senders. Three skipped.

**Cause.** A new viewer has four round trips and 1 s to collect its grants. That time ran from its first contact, while seeders without a
publisher offered nothing, so it had expired when the stream began.

**Fix.** It runs from the first commit at the earliest. Both variants of the script then had no such message and no skip, in one run each.

**Cost.** At the start of a stream in a full pool, viewers keep partial grants for that time, like those that join later.

**Test.** `OverloadTest.ViewerThatAwaitedTheStreamDoesNotTakeAnIdlePoolForFull`. Without the fix, all 20 viewers of its scenario log the message.
