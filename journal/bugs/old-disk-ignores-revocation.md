# A seeder with a long, old history ignored a new revocation

Found by an independent test of the revocation fixes (`old_disk_seeder_ignores_new_revocation`). It was healthy, and
served the revoked token for 56 s.

**Cause.** A server did not read a peer with over 128 revocations fewer. Nor did it pass on a push from one with as many
more.

**Fix.** Any other summary that is not empty starts a transfer, and every push is passed on.

**Cost.** While a peer copies a history, comparisons with it take about 128 requests and find nothing, and they can
lengthen a catch-up to its timeout. Longer histories needed [another fix](revocation-during-history-copy.md).

**Test.** `RevocationTest.SeederWithALongOldHistoryIsCurrentOnlyWithThePoolsRevocation`.
