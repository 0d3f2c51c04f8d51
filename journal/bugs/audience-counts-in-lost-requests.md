# The audience metrics omitted the reports in lost requests

Found by a review of the monitoring. Played and skipped segments were undercounted by the uplinks' loss rate, so the
viewers with the worst links weighed least.

**Cause.** A request carried the counts since the previous one, and is not retransmitted.

**Fix.** It carries the connection's totals modulo 256, and the seeder adds their increase.

**Test.** `AudienceCountTest.CountsEachSegmentOnceDespiteLostAndDuplicatedRequests`.
