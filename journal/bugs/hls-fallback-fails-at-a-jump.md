# Chromium's HLS fallback failed when hls.js jumped to an open GOP

Found by an independent test of the clients (`hls_fallback_fails_at_jump_in_open_gop`).

**Cause.** The page adapted a keyframe for a starting decoder only after a discontinuity, and not when the playlist had passed the player.

**Fix.** Each media segment that does not follow the previous one starts the decoder.

With intra refresh, the test still timed out in 1 of 26 runs. The worker of hls.js keeps a copy of `forceKeyFrameOnDiscontinuity`, so hls.js
found no keyframe, flushed its buffer and loaded the previous media segment again. The page now runs hls.js without its worker.

**Cost.** hls.js remuxes on the page's thread. That time was not measured.

**Test.** The `omission` cases of `test_hls_fallback_resumes_after_a_gap_without_an_idr_picture`.
