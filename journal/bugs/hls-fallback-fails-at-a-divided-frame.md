# A stall within a frame stopped Chromium's HLS fallback

Found by an independent test of the outputs (`hls_fallback_fails_after_stall_within_frame`): a decode error, and 4 s of "Buffering".

**Cause.** The publisher passes on an incomplete frame after 2.5 s, and a media segment can end there. hls.js ends the last frame with its media segment.

**Fix.** If the last video packet has no stuffing, the page moves its frame to the next media segment. An origin cannot do that, because
one that lacks the previous media segment would serve other bytes.

**Cost.** About 1 complete frame in 184 has no stuffing either, and is lost if a discontinuity follows. Other pages' hls.js still gets the divided frame.

A later test (`hls_fallback_fails_at_divided_frame_with_intra_refresh`) found the error in media segments that the page had
[rewritten](hls-fallback-needs-an-idr-picture.md). It now joins the frames first.

**Test.** `test_hls_fallback_joins_a_frame_that_two_media_segments_divide` and `test_hls_fallback_joins_a_divided_frame_in_a_stream_without_idr_pictures`.
