# `revoke` omitted the first of two tokens on a line

Found by an independent test of the operator's tools. Given a link and a page's address on one line, it revoked only the second and exited with 0.

**Cause.** It discarded all text before the address's `#`.

**Fix.** A line or argument with several tokens is an error, and nothing is revoked. `tests/e2e/test_tokens.py` shows it.
