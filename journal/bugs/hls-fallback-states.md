# The HLS fallback stayed stopped, lagged or named the wrong state

Found by an independent test of the pages (`hls_fallback_never_plays_next_stream`). It never played a second stream.
After a pause of 90 s it was "Live" 116 s behind, and a stopped source was "Buffering".

**Cause.** It was restarted only by a fatal error of hls.js, and took its state from the element's `readyState`.

**Fix.** "Live" requires an advancing picture. Otherwise the page reads the playlist every 2 s, which gives the state,
and starts playback again when that advances. A resumption starts at the live edge.

**Cost.** A playlist request every 2 s from each waiting page.

**Test.** `test_hls_fallback_follows_pauses_stalls_and_the_next_stream`.
