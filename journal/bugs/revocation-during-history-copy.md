# A seeder missed revocations while its peers copied its history

Found by an independent test of the revocation fixes (`restarted_seeder_misses_revocation_during_copy`). The seeder was
healthy, and served revoked tokens for over 25 s.

**Cause.** A transfer requested every range whose sum differed, and thousands differed only because the peer lacked
entries. After 5 s without a new revocation, the transfer and the catch-up both timed out.

**Fix.** A range is skipped if the peer's sum is that of a subset of the local hashes, so a comparison takes about 128
requests. At a low cap those alone take over 5 s, so a top-level answer that shows a shared revocation counts as
progress. Counting every such answer let false sums lengthen the catch-up.

**Cost.** Up to 2,048 sums per range. A dishonest server that answers slowly can lengthen a catch-up by 26 s.

**Test.** `RevocationTest.SeederIsCurrentOnlyWithTheRevocationsOfPeersThatLackPartOfItsHistory`.
