# A token that a scoped issuer key had revoked still listed streams and was accepted in a renewal

Found by independent tests (`revoked_token_lists_streams`, `renewal_accepts_token_revoked_by_scoped_issuer`). A review found the same in surveys. After such a renewal the viewer exited.

**Cause.** These queries have the stream number 0, and were checked as requests for the default stream, which the revocation does not cover.

**Fix.** `Denials` decides for all of them. A list or a survey omits each stream for which the token is revoked, and is refused if that holds for every scope of the token. Scopes travel as hashes, so a seeder sees that
`league/a` lies below `league` only if it knows the name. It takes names from the streams that it carries. A renewal names the viewer's stream in its header and its cursor, so it is checked for that stream
even before it starts. A list does the same with a token's only scope. A revoked token also learns that cause when it asks for a stream that the seeder lacks, instead of waiting for it.

**What remains.** A token with several scopes, of which one is narrower than the revoking key's and has no running stream, gets an empty list instead of a refusal.

**Cost.** None on the wire. A seeder of 0.4.0 checks such a renewal correctly if it carries the stream.

**Tests.** `ScopedRevocationTest.*`, `RevocationScopeTest.HostQueryIsRefusedOnlyIfEveryScopeIsRevoked` and `test_status_refuses_a_token_that_a_scoped_key_has_revoked`.
