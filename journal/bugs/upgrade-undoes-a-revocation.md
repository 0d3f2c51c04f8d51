# An upgrade undid a confirmed revocation

Found by an independent test (`operator_upgrade_undoes_confirmed_revocation`). On seeders of 0.4.0, a token was revoked with an issuer key of 0.3.0 and then with a current one. After the upgrade, it played again.

**Cause.** A seeder of 0.4.0 applies the [marked revocation](old-issuer-key-revoked-named-streams.md) to all streams. It saves a submission only if that has a new ID, so it confirmed the second one unsaved. The upgrade then narrowed the first.

**Fix.** Each revocation of a key with scopes ends with its own hash as a further ID, which a seeder of 0.4.0 cannot have unless it has that revocation. Later releases recognize the hash, so it neither counts nor makes a repeated list fill their logs.

Three other designs were rejected by reading. A constant extra ID is new only once. Sending the marker only to upgraded seeders fails in a mixed pool, because they pass it on. Widening the marked records of an upgraded
file cannot be replicated, because the signature covers the marker.

**Cost.** A revocation holds one ID fewer. A seeder of 0.4.0 counts the hash as a revoked token, and saves the overlapping revocations of a list that has grown.

**What remains.** If the second command is `revoke` of 0.4.0 and the first was that of a later release, the seeders of 0.4.0 still confirm it unsaved. No later code takes part in that step.

**Test.** `RevocationScopeTest.ServerOfVersion040SavesARevocationThatWidensOneOfTheDefaultStream`.
