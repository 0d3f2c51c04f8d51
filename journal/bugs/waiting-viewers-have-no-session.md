# Fans that a full pool never served were missing from the audience report

Found by an independent test (`audience_report_omits_waiting_viewers`): 18 of 40 fans played nothing, and the report had 22 sessions.

**Cause.** Quality reports travel in requests of an open connection, and a waiting viewer only exchanges Hellos and Welcomes.

| option | assessment |
| --- | --- |
| Let seeders log refused Hellos. | Rejected by reasoning. A Hello has no session ID, each viewer asks many seeders, and a seeder would need state for each waiting viewer. |
| Put the report into the Hello. | Rejected by reasoning. A Hello's source is not validated and it can be replayed, and seeders of 0.4.0 would ignore it. |
| One request that opens and closes the offered connection. | Chosen. It needs no change of the wire or of the seeder. |

**Fix.** `OfferReporter` sends such a request 2 s after the first Welcome, then at intervals that grow to 2 minutes (10 s while it skips), and three copies at the end.
A connection ID can be used once, so the viewer treats a used offer as one without a rate. It waits up to 3 s for an offer that has none anyway.

**Cost.** Only with a session log: about five requests and lines in a waiting viewer's first 2 minutes, and then one every 2 minutes. They count as opened connections.

**What remains.** A viewer whose named stream no seeder carries gets only Refusals, which authenticate nothing, so it has no session.

**Test.** `SessionLogTest.ViewersThatAFullPoolNeverServesHaveSessions`.
