# The HLS fallback did not name unsupported codecs

Found by an independent test of the clients. AC-3, Opus and AAC LATM were silent without "No sound". MPEG-2 video was "Live" without a picture.
HEVC was "Buffering", with a restart every 2 s.

**Cause.** The light build of hls.js ignores these tracks, and fails at an HEVC entry. The page knew only the audio codecs that stop the picture.

**Fix.** It hides and names each codec that the publisher knows and hls.js lacks. It says "Unsupported" if such a video track has packets and its
program lists no H.264. The audio continues.

**Tests.** `test_hls_fallback_names_unplayable_audio` and `test_hls_fallback_names_unplayable_video_until_the_stream_ends`.
