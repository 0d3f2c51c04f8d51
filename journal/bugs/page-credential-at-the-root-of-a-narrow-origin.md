# A token for all streams was "not valid" at an origin with a narrower token

Found by an independent test (`page_credential_fails_at_root_of_narrow_origin`). It was a regression of the [scope proofs](../cdn-scope-proofs.md).

**Cause.** The page took the stream to prove from the URL. In the root it proved the default stream, but an origin with `--stream` serves a named one there, and its token had no secret in common with the proofs.

**Fix.** When the seeders accept a credential and only the proof is missing, the challenge names the stream, and the page repeats the request with that proof. Naming it in every 401 would have saved a request, but told the name to anyone.

The same report noted a 401 for a directory that `--streams` includes and the origin's token does not. That is now 403, since the credential is not at fault.

**Cost.** One more request when such a page starts.

**Tests.** `test_page_with_a_wide_token_plays_the_root_of_an_origin_with_a_narrow_one`, `cdn_access_test.js` and `CdnOriginStreamsTest.ServesEachStreamOnlyInItsDirectory`.
