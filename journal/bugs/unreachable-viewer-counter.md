# Viewer limits failed in a partitioned pool

Found by an independent test of the operator tools (`viewer_limit_fails_with_unreachable_counter`). With a quarter of
the seeders cut off from the others, 9 of 30 tokens kept two viewers.

**Cause.** Each token had one fixed counter.

**Fix.** Small pools report to the rotating counter of large pools too.

**Cost.** Twice the reports, at 29 bytes per connection and 2 s each.

**Test.** `ViewerReporterTest`.
