# A gap of the input had the wrong reason, and counted as one segment

**Found by** independent tests of the inputs and the operator's tools: `input_gap_reported_as_late` and `long_gap_counts_as_one_skip`.

**Causes.** The viewer tried to fetch the number that the publisher leaves unused, and gave it up as `late`. Counters and /health counted
events, and one event reports a whole gap.

**Fix.** A number without a record is `unpublished` if it precedes the open segment, or a commit that continues nothing. A skip carries
the number of segments that its duration stands for, which the viewer's and the seeders' counters and /health use.

**Tests.** `GapReportTest`, `ViewerHealthTest.OneReportOfALongGapIsUnhealthy`.
