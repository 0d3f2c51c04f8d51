# Chromium fails to join intra refresh, also without B-frames (open)

Found by an independent test of the clients, with x264's `-bf 0` or `-tune zerolatency` and periods of 60 and 200 frames. At some recovery points, the HLS
fallback has decode errors until the next one. Over WebTransport, the first picture comes one period late. Firefox joins the same stream.

**Cause.** Not established. Of 11 recovery points in clips with periods of 40, 48, 50 and 64 frames, the 6 whose frame index is a multiple of 16 failed over
HLS, and the other 5 played. That suggests a `frame_num` of 0 at the recovery point. With a period of 48, every recovery point is such a frame:
over WebTransport, no picture came in 14 s, whereas a period of 50 played.

**Not fixed.** No fix was tried. `src/media/outputs/h264_marking_filter.cpp` adapts the pictures after a recovery point.

**Tests.** `test_chromium_joins_intra_refresh_without_b_frames_over_hls` and `test_chromium_joins_intra_refresh_without_b_frames_over_webtransport` are expected failures.
