# Chromium's HLS fallback could not join open GOPs or intra refresh

Found by an independent test of the clients (`hls_fallback_fails_to_join_open_gop`): 0 frames in 30 s with intra refresh, and at most 191 with open GOPs.

**Cause.** Only the page's own feed [adapted such keyframes](player-page.md).

**Fix.** If the first media segment starts with one, Chromium passes all of them through the same code. Other streams get the source's bytes.
hls.js also took the stuffing of that code's PCR packets for pictures, and searched backward for an I picture; the page prevents both.

**Cost.** The fallback loads viewer.wasm in Chromium, and the adapted segments lose their SEI messages.

**Test.** `test_hls_fallback_joins_h264_without_an_idr_picture`.
