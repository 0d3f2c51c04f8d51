# Revocations that no running, honest server has

Found by an independent test of the revocations. A pool admits a revoked token if only stopped servers have its
revocation, or if a dishonest seeder confirmed it without saving it.

**Open.** The running servers receive the same messages whether a stopped one has a further revocation or not. They
could only refuse all viewers until every server that ever ran is back, so one lost machine would end the service. A
holder of the seeder key can pose as any number of processes, so no count of confirmations excludes it.

**Test.** `RevocationTest.KnownIssuePoolIsCurrentWithoutTheRevocationsOfAStoppedServer` and
`RevocationSubmitterTest.KnownIssueDishonestSeederConfirmsAlone`.

A truncated text file of 0.3.0 is the third such case. Without its checkpoint, an incomplete last line has the bytes of an interrupted write, as `WarnsThatAnInterruptedWrite` shows. Refusing it would stop every server that had crashed in a write.
