# The audience metrics omitted the reports sent on an expired connection

Found by an independent test of the operator's tools (`audience_counts_are_lost_with_connection`). After a suspension of
6 s, half of the skips were missing, and after an outage, two played segments of each viewer.

**Cause.** A viewer gave its counts to any sender with a connection, also one that the seeder had closed.

**Fix.** It keeps them until an unsuspected sender has acknowledged a request of the last 4 s. A viewer that hears no seeder
therefore reports its skips only when it does again. Counts sent between a failure and its suspicion are still lost;
sending them again could count them twice.

**Test.** `AudienceMetricsTest.CountsTheSegmentsOfViewersWhoseConnectionsHaveExpired`.
Open: `KnownIssueReportSentAsItsConnectionFailsIsNotCounted`, where 40 outages of a viewer lose 32 counts.
