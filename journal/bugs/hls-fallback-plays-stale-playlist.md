# The HLS fallback called a stale playlist "Live"

Found by an independent test of the fixed outputs (`hls_fallback_calls_stale_playlist_live`). It played 6 s that were 40
s old.

**Cause.** The first playlist that a page saw counted as new, but a CDN keeps its last one.

**Fix.** Playback starts once the playlist has changed.

**Cost.** The fallback starts 2 to 4 s later.

**Test.** `test_hls_fallback_follows_pauses_stalls_and_the_next_stream`.
