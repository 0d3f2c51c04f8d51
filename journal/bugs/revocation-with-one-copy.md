# One crash lost a confirmed revocation

Found by an independent test of the operator tools (`confirmed_revocation_does_not_spread`). The listed seeder was
killed after its confirmation, and the pool served the token.

**Cause.** `revoke` needed one copy, and gossip began up to 100 ms later.

**Fix.** It needs the confirmations of two processes, told apart by random IDs, because one may have two addresses. A
listed seeder relays each submission to a random peer, so a backend still has to reach only one.

**Cost.** A lone server cannot confirm. A dead peer adds 0.4 s. 2,000,000 tokens at two seeders take 3.8 s, not 3.0 (one
run each, real processes on one machine). They took 50 s in a first version, which dropped confirmations beyond its
budget.

**Test.** `RevocationSubmitterTest`, `test_revoke_fails_unless_two_servers_have_saved_the_revocation`.
