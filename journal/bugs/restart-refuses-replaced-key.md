# A restarted seeder refused the window of a key that had just been revoked

Found by an independent test (`restart_after_key_replacement_loses_copies`).

**Symptom.** Two restarts in a pool of four left two holders of a segment that was 11 s old. The restarted seeders called their peers corrupt.

**Cause.** A stream that is new to the catalog gets no grace period for its revoked predecessor key, and every stream is new to a restarted seeder.

**Fix.** A seeder that is still catching up gives the grace period, and ends it as soon as a peer reports that its own has ended.

**Cost.** A restarted seeder whose peers all run 0.4.0, or restart with it, accepts the revoked key's signatures for 35 s. The key still gets no lease.

**Tests.** `KeyReplacementTest.RestartedSeederAcceptsARevokedKeyForAsLongAsItsPeers`.
