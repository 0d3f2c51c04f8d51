# Seeders without peers learned of revocations late

Found by an independent test of the operator tools (`revocation_is_late_at_seeders_without_peers`). Seeders that reached
only the publisher served a revoked token for 15 to over 46 s.

**Cause.** They asked one random server every 500 ms, which was seldom the publisher.

**Fix.** A seeder that has missed an answer also asks the publishers and the last peer that answered, once a second.
Asking the publisher always was rejected, because of its load in a pool of thousands.

**Test.** `RevocationTest.ReachesSeedersThatReachOnlyThePublisher`.
