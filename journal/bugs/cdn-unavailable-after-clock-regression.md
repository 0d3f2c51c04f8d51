# Origins answered 503 for ever after a clock regression

Found by an independent test of the outputs (`cdn_origins_stay_unavailable_after_a_clock_regression`). All servers had
restarted with an earlier wall clock, and `/health` was 200.

**Cause.** An origin refused group numbers below those that it had served, to keep names unique.

**Fix.** The digest in a name does that now, so the rule is gone. `/health` is 503 while an origin lacks the playlist.

**Test.** `OriginContentTest.ServesAgainAfterTheGroupNumbersHaveDecreased`.
