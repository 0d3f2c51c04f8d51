# The audience metrics omitted the reports sent on an expired connection

Found by an independent test of the operator's tools (`audience_counts_are_lost_with_connection`). After a suspension of
6 s, half of the skips were missing, and after an outage, two played segments of each viewer.

**Cause.** A viewer gave its counts to any sender with a connection, also one that the seeder had closed.

**Fix.** It keeps them until an unsuspected sender has acknowledged a request of the last 4 s. A viewer that hears no seeder
therefore reports its skips only when it does again.

Counts sent between a failure and its suspicion were still lost, 32 in 40 outages of a viewer. Another seeder could count
them twice, since only the first knows whether they arrived. A server therefore keeps the key and totals of its last 32,768
connections that timed out, in about 3 MB. At a Welcome of the same process, the viewer repeats unacknowledged totals in a
closing request of the old connection. A timer instead would make browsers spend handshakes on dead seeders.

No protocol can deliver a report to a seeder that the viewer never reaches again, or repeat one after the viewer's exit.

**Test.** `AudienceMetricsTest.CountsTheSegmentsOfViewersWhoseConnectionsHaveExpired` and
`CountsAReportThatIsSentAsItsConnectionFailsOnce`, in which no count is lost or doubled.
