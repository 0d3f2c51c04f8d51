# `revoke` failed at a seeder that reached only the publisher

Found by an independent test of the revocation fixes (`revoke_fails_at_seeder_without_peers`).

**Cause.** The seeder relayed the submission to a random member, reachable or not.

**Fix.** It chooses among the last eight servers that have answered within 4 s. Always the last one would not do,
because that one may be unable to save.

**Test.** `RevocationTest.SeederThatReachesOnlyThePublisherGetsASecondConfirmation`.
