# Chromium's HLS fallback could not join open GOPs or intra refresh

Found by an independent test of the clients (`hls_fallback_fails_to_join_open_gop`): 0 frames in 30 s with intra refresh, and at most 191 with open GOPs.

**Cause.** Only the page's own feed [adapted such keyframes](../player-page.md).

**Fix.** If the first media segment starts with one, Chromium passes all of them through the same code. Other streams get the source's bytes.
hls.js also took the stuffing of that code's PCR packets for pictures, and searched backward for an I picture; the page prevents both.
The first version failed after each gap in the stream (`hls_fallback_fails_at_gap_in_open_gop`), so a discontinuity counts as a start too.

**Cost.** The fallback loads viewer.wasm in Chromium, and the adapted segments lose their SEI messages.

**Tests.** `test_hls_fallback_joins_h264_without_an_idr_picture` and `test_hls_fallback_resumes_after_a_gap_without_an_idr_picture`.
