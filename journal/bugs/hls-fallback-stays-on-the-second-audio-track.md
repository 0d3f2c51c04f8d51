# The HLS fallback stayed on the second audio track

Found by an independent test of the [selection by packets](hls-fallback-selects-an-empty-track.md), which caused it. After an outage or a late start of the
first audio track, the page never returned to it if the stream had no video, or no random_access_indicator.

**Cause.** The return needed a discontinuity or an H.264 keyframe with that indicator.

**Fix.** Without H.264, the page returns at any media segment. With H.264, it omits the first track only at a keyframe with the indicator. That undoes the
selection for streams without one. On real processes, Chromium ended on the first track in both cases.

**Tests.** `test_hls_fallback_changes_to_the_first_audio_track_without_video` and `test_hls_fallback_selects_audio_without_the_random_access_indicator`.

**Open.** Without the indicator, there is again no sound while the first track has no packets. The second test has an expected failure for that.
