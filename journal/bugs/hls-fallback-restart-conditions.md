# The HLS fallback stayed frozen or far behind while its playlist was live

Found by an independent test of the clients (`hls_fallback_freezes_after_short_cdn_outage`, `hls_fallback_keeps_delay_after_long_stall`).

**Causes.** The page waited 20 s for an instance of hls.js that had stopped loading without a fatal error. By its source, hls.js does so after a network error
while `navigator.onLine` is false; the script has only a loopback interface. The check for a long delay required a stall of the current instance, which a restart just before the backlog cleared.

**Fix.** The page restarts an instance that has played if it is loading nothing and makes no progress for 3 s after the playlist advanced, or whenever it is over 12 s behind.
The freeze fell from 20 s to 8 s, and the added delay from 11 to 17 s to at most 5 s. A `shouldRetry` policy for hls.js did not prevent the freeze, and was removed.

The first version, de90c20, also restarted during a download, which a slow link then had to begin again.
It was reverted because a test failed, later in 2 of 10 runs. In the traced run, hls.js buffered nothing of the second playlist. The tests' web server
answered `If-Modified-Since` with a resolution of 1 s, which hides a second change within that second. It now ignores that header.

**Cost.** A fan who seeks to over 12 s before the playlist's end is returned to the live edge.

**Tests.** `test_hls_fallback_completes_a_slow_download_without_a_restart`,
`test_hls_fallback_restarts_when_the_playlist_advances_without_playback` and `test_hls_fallback_returns_to_the_live_edge_after_a_burst_without_a_stall`.
