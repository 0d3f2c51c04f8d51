# `revoke` omitted the first of two tokens on a line

Found by an independent test of the operator's tools. Given a link and a page's address on one line, it revoked only the second and exited with 0.

**Cause.** It discarded all text before the address's `#`.

**Fix.** That text is discarded only if it is one URL without a token. A line or argument with several tokens is an error, and nothing is revoked. The first
fix only counted the tokens' prefixes, so it missed an ID before the address, and refused a path with such a prefix.

**Test.** `test_revoke_fails_unless_two_servers_have_saved_the_revocation`.
