# An issuer key of 0.3.0 revoked tokens and keys of named streams

Found by an independent test (`old_issuer_key_withdraws_stream_key`): a key that covers only the default stream ended a fan and the publisher of `league/match1`.

**Cause.** A certificate without scopes counts for all streams. I first meant to read it as the default stream only. But the key that `keygen` of 0.4.0 writes has the same signer and the same certificate, byte for byte.
It differs only in a scope secret that no server knows. That reading would have brought back every token of a named stream that was revoked with 0.4.0.

**Fix.** `revoke` knows from the key file that the key has no scopes. It refuses a token for other streams, and begins each revocation with a reserved ID that limits it to the default stream. A new field would have changed
the signed statement, which servers of 0.4.0 could then neither verify nor pass on. They take the reserved ID for a token's.

**What remains.** A holder who adds a scope to the old key file, or uses `revoke` of 0.4.0, still revokes for all streams. No server can tell that from the later key. Withdrawing issuer ID 0 ends it.

**Cost.** Such a revocation holds 127 IDs instead of 128.

**Tests.** `RevocationScopeTest.KeyOfAnEarlierReleaseRevokesOnlyForTheDefaultStream`, and `KnownIssueEditedKeyOfAnEarlierReleaseRevokesNamedStreams` for the rest.
