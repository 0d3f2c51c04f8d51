# The HLS fallback selected a track without packets

Found by an independent test of the clients. A PMT listed two audio or two video tracks, of which the first had no packets. The page said "Live"
without sound or without a picture, and played both over WebTransport.

**Cause.** hls.js selects a PMT's first entry of each kind.

**Fix.** The page hides the entries before the first one with packets. A short media segment can lack any track, so the choice remains until a preceding
track has packets at a keyframe. That restarts hls.js, as for a [program](hls-fallback-plays-the-wrong-program.md).

This is [undone for H.264 without the random_access_indicator](hls-fallback-stays-on-the-second-audio-track.md).

**Tests.** `test_hls_fallback_omits_an_empty_or_unplayable_first_track` and `test_hls_fallback_changes_to_the_first_audio_track_when_its_packets_begin`.
