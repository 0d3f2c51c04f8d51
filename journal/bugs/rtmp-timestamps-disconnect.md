# Equal timestamps or one damaged frame disconnected an RTMP encoder

Found by an independent test (`rtmp_equal_timestamps_disconnect_encoder`), and a review for the further cases. `ffmpeg -stream_loop -1 -c copy` was disconnected at its first loop point.

**Cause.** Every error of libavformat's strict muxer ended the connection: an equal or lower DTS, a PTS below the DTS, an SEI message in its own tag, a wrong NAL length. A timeout was logged as a close, and small audio frames waited for up to 350 ms.

**Fix.** `TsMuxer` repairs steps of up to 500 ms and marks larger ones as discontinuities. A tag without a picture joins the next picture. A damaged tag is a gap. Each frame is written at once, and the log names why a connection ended.

**Cost.** A damaged audio frame costs the video up to its next keyframe too, like any other loss.

**Test.** `RtmpPropertyTest`, `DamagedTagIsAGapUpToTheNextKeyframe` and `PassesOnEachFrameAtOnceAndMarksItsEnd`.
