# `load` passed failing runs

Found by an independent test of the operator tools (`load_passes_after_long_stall`), and in a review of the documents.
It passed a run without a picture for 23 of 40 s, any run with under 10% skips, and any skips with `--expect-refusals`.

**Cause.** It counted gaps in the signed positions, and a file continues without one. The limits were too lax.

**Fix.** A deadline that is over 1 s later than the positions explain counts against the limit. The default limit is
0.1%, as for the alert. Expected refusals exempt only what a viewer misses before its first play.

**Test.** `LoadCountTest.PauseWithinATimelineCounts` and `ExpectedRefusalsExemptOnlyTheTimeBeforeTheFirstPlay`.
