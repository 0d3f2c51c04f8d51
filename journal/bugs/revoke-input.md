# `revoke` read too much, and a growing list filled the pool

Found by an independent test of the operator tools (`revoke_reads_standard_input_from_start`,
`growing_revocation_list_exhausts_the_limit`). It revoked lines that another program had consumed. Repeating a list of
200,000 after each added ID reached the limit in 130 runs.

**Cause.** It opened /dev/stdin anew. One inserted ID shifts all later groups of 128, and each was stored as new.

**Fix.** It reads descriptor 0. A server confirms a group without storing it if it has saved all of its tokens.

**Test.** `test_revoke_fails_unless_two_servers_have_saved_the_revocation`,
`RevocationTest.ConfirmsRevokedTokensWithoutStoringThemAgain`.
