# The publisher's rate metric began at 4 Mbit/s for any stream

Found by an independent test of the operator's tools. For a 1 Mbit/s stream, `braidcast_publisher_stream_bytes_per_second` showed 3.7 Mbit/s after one
segment, and the true rate only after 25 s.

**Cause.** It exported the feed planner's average, which starts from a guess.

**Fix.** It exports the rate of the commits in its window, as the seeders do for `status`.

**Test.** `PublisherTest.ReportsTheStreamRateFromItsFirstCommits`.
