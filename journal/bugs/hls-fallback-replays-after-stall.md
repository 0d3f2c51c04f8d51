# Pause and Play on a frozen picture replayed old media as "Live"

Found by an independent test of the fixes (`hls_fallback_replays_media_just_after_stall`). Before "No signal" appeared, a
resumption played the last 6 s again.

**Cause.** The fallback fetches no playlist during playback. The first one after a stall therefore differed from the last, and
counted as advancing.

**Fix.** Playback restarts only once two playlists differ that were both fetched after the picture last moved. A pause fetches
the first at once, so that a resumption of a running stream seldom waits.

**Cost.** One request for each pause. After a pause of 2 to 4 s, playback may wait for the next check, up to 2 s (not measured).

**Test.** `test_hls_fallback_replays_nothing_when_resumed_just_after_a_stall`.
