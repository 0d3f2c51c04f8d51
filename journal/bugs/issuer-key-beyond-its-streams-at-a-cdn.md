# An issuer key opened other streams at a CDN

Found by an independent test (`cdn_admits_issuer_key_beyond_its_streams`): a key for `cup`, edited to say `league`, made a credential that got the plain media of `league/match1`.

**Cause.** Seeders cannot check a token's scopes against its issuer's, and the origin relied on their answer alone.

**Fix.** The credential proves a secret of the stream to the origin. [cdn-scope-proofs.md](../cdn-scope-proofs.md) has the options and the cost.

**Tests.** `AccessCheckerTest.RefusesScopesThatTheIssuerKeyLacks`, `RefusesTheDefaultStreamToAnIssuerKeyThatDropsItsScopes` and `GrantsAWiderTokenThatProvesTheStreamOfTheOrigin`.
