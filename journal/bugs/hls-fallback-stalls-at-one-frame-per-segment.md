# The HLS fallback stalls if each media segment has one frame (open)

Found by an independent test of the clients. At 1 frame/s with every frame a keyframe, Chromium plays for 3 s, buffers for 8 s and restarts.
Firefox stutters. With a keyframe at every second frame, the stream plays.

**Cause.** hls.js takes a frame's duration from the other frames of its media segment, else from the previous media segment, else
as 1/30 s. It also moves each media segment's first frame to the end of the previous one. Twelve media segments of 1 s thus gave a buffer of 0.4 s.

**Not fixed.** No fix was tried. The option `stretchShortVideoTrack` needs audio, and ends each frame early, so the picture would drift.
Otherwise the page would have to move frames between media segments, or change private state of the remuxer.

**Test.** `test_hls_fallback_plays_media_segments_of_one_frame` is an expected failure.
