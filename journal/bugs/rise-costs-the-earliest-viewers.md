# A rising bitrate cost the earliest viewers (partly open)

Found by an independent test of the limits. After a rise of 40% in a full pool, the four earliest viewers skipped 3 or 4 segments each.

**Cause.** Seeders shed only after a deficit has lasted, and until then served all viewers alike.

**Fix.** In a deficit of the grants, a seeder serves the earlier sessions first, and lets them exceed their grants. [real-use.md](../real-use.md) has the options, the cost and what remains after a doubling.
On real processes, a rise of 40% still cost one or two of the four earliest viewers a segment or two in two of four runs.

**Tests.** `EarlyViewersSkipNothingAtARiseOfTheBitrateByTwoFifths`. `KnownIssueEarlyViewersSkipAtARiseOfTheBitrate` stays an expected failure for a doubling, with a bound of 8 skips instead of 28.
