# The count of revoked tokens differed between seeders

Found by an independent test (`revoked_token_metric_differs_between_seeders`): 10 tokens counted as 20, 30, or 16 to 20 after a restart.

**Cause.** The log counted each new pair of an ID and a scope, which depends on the order of arrival. The same count told the server that the set had changed.

**Fix.** It counts distinct IDs. A change shows in the number of revocations, so a wider revocation of a known ID still closes connections. This has no cost.

**Test.** `RevocationScopeTest.CountsEachTokenOnceInAnyOrder`.
