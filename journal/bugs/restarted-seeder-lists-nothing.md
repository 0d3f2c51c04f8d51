# A restarted seeder listed no streams

Found by an independent test (`restarted_seeder_lists_no_streams`).

**Symptom.** `watch --list-streams` printed an empty list with status 0 while the stream ran.

**Cause.** The server answered before the seeder had a catalog, and the client takes the first answer. The same answer confirms a renewed token, also before the revocations had arrived.

**Fix.** A seeder answers list queries, and refuses an unknown named stream, only while it has the revocations and has heard other servers for 2 s.

**Cost.** After a start of the whole pool, the first list takes 2 s. An isolated seeder confirms no renewal.

**Tests.** `SeederReportTest.SeederListsNoStreamsUntilItHasCaughtUp`.
