# The end of a stream replaced the viewer

**Found by** independent tests of the outputs and the browser: `watch_forgets_the_pool_between_streams`,
`next_stream_starts_with_unreported_loss`, `last_segment_is_played_twice_after_a_pause` and `browser_omits_start_of_next_stream`.
Between two streams, viewers repeated two segments, lost up to 6 s without a report, or never played again.

**Cause.** `watch` and the page started a new viewer on a timer. It knew only the bootstrap seeders, had no position, and took
itself for a late joiner.

**Fix.** With `outlives_stream`, the end is a `StreamEndedEvent` and the viewer continues. Both timers and the page's filter of
repeated numbers are gone. The next timeline is accounted from position 0, and its first commit resets the rate profile. The
viewer also keeps its ID and the seeders that it avoids.

**Cost.** Between streams a viewer keeps its grants, as its replacement did, and probes once a second instead of every 2.5 s. It
requests no segment. The next stream's first segment is fetched with the previous stream's profile.

**Tests.** `TwoStreamTest`, and `test_viewer_keeps_its_pool_for_the_next_stream`.
