# After an input gap, Chromium's HLS fallback omitted a whole GOP

Found by an independent test of the clients (`hls_fallback_omits_pictures_after_a_gap`), in 9 of 12 gaps of a stream with B-frames.

**Cause.** The gap left a P-frame without its B-frames. hls.js moves the next keyframe back to the end of the decoding times, and so before that
P-frame in presentation order. If Chromium had stalled there, it continued only at the following keyframe.

**Fix.** The page moves such an incomplete group to the next media segment, and drops it at a discontinuity. The tester's script then had no omission at its three gaps.

**Cost.** Up to one group of B-frames is lost before a gap.

**Limit.** Open GOPs and intra refresh are unchanged. With them the same rule caused two further stalls after one gap, in three of four runs.
They later got [another fix](hls-fallback-fails-at-an-open-gop-after-an-outage.md).

**Test.** `test_hls_fallback_shows_the_first_pictures_after_a_gap_that_took_b_frames`.
