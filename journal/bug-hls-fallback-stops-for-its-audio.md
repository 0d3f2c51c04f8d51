# The HLS fallback showed no picture because of its audio

Found by an independent test of the clients (`hls_fallback_fails_with_unplayable_audio`, `hls_fallback_freezes_when_audio_ends`).

**Causes.** Chromium accepts the MIME type of MPEG audio, and then fails at Layer II. hls.js fails at any E-AC-3 entry of a PMT. It also
keeps its audio buffer when the next encoder has no audio, and playback then waits for that buffer.

**Fix.** The page hides those two kinds of track from hls.js, and says "No sound" if none is left. A stall after a change of the
tracks restarts hls.js without the 20 s timeout. The scripts now get about 750 frames in 30 s, and a freeze of 3.6 s in place of 22 s.

**Tests.** `test_hls_fallback_plays_the_picture_beside_unplayable_audio` and `test_hls_fallback_continues_with_an_encoder_without_audio`.
