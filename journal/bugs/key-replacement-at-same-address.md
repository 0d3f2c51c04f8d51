# Revoking an old stream key dropped the publishers of the new one

Found by an independent test (`key_replacement_at_same_address_drops_stream`).

**Symptom.** After both publishers had restarted with the new key at their old addresses, the revocation made 3 to 10 of 12 seeders discard the stream's window.

**Cause.** The catalog had one announcement for each address, chosen by the time of renewal. Any answer from the address renewed it, so the old key's kept winning in the gossip.

**Fix.** An address has an entry for each key. Preferring the newer key would have moved the bug to an operator who returns to the old key and revokes the new one.

**Cost.** The stale entry stays until its key is revoked. Meanwhile, seeders of 0.4.0 have another digest, and get those leases with each comparison.

**Tests.** `CatalogTest.AddressOutlastsTheRevocationOfEitherOfItsKeysInAnyOrderOfLeases`.
