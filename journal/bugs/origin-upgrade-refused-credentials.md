# Origins of 0.4.0 and later ones refuse each other's credentials (partly open)

Found by an independent test (`origin_upgrade_refuses_valid_credentials`). Run an origin of each release, make a credential from an issuer key's token with each release, and ask each `/access`: the mixed pairs get 401. No order of upgrade worked.

**Cause.** The [scope proofs](../cdn-scope-proofs.md) follow the credential, and an origin of 0.4.0 refuses trailing bytes.

**Fix.** After `invalid_credential` the page repeats the request in the other format, so it works with both releases and follows an upgrade while it plays. docs/cdn.md gives the order: the page, the origins, then printed credentials.

**Still open.** The script still fails, because it uses `cdn-credential`, whose output cannot adapt. A new origin must refuse a credential of 0.4.0, printed or from an old page: an issuer key can make the same bytes for streams that it lacks.
That is why there is no expected-failure test. It would contradict `AccessCheckerTest.RefusesScopesThatTheIssuerKeyLacks`.

**Cost.** An invalid link takes one more request.

**Tests.** `cdn_access_test.js` and `AccessCheckerTest.CredentialWithoutProofsHasNoProofCount`.
