# With open GOPs, Chromium's HLS fallback had decode errors after an input outage

Found by an independent test of the clients, in 12 of 12 runs with outages of 10 to 16 s. The element failed with `PIPELINE_ERROR_DECODE`, and the picture
returned about 5 s later than with closed GOPs. A rerun with numbered pictures also showed errors after gaps of 1 s, old pictures, and freezes of over 20 s.

**Causes and fixes.** The mechanisms within Chromium are inferred from the frames that it showed, and from the timestamps of its errors.

| cause | effect | fix |
| --- | --- | --- |
| Without an IDR picture, the decoder keeps its references and picture order count across a discontinuity. | no picture or old ones for up to 1 s | Every other such initialization segment gets a slightly different pixel aspect ratio, which resets the decoder. |
| hls.js [moves the keyframe before a decoded P-frame](hls-fallback-omits-a-gop-after-a-gap.md). Chromium continues at the next keyframe, which is not adapted for a start. | a decode error | The page lowers the keyframe's DTS, so that hls.js moves it less. |
| A new instance [seeks past played media](hls-fallback-replays-after-an-outage.md), and so to such a keyframe. | further errors and restarts | Those keyframes lose their recovery point, and the seek decodes from the instance's first one. |

On real processes, with gaps of 0.3 to 16 s and GOPs of 12 to 100 frames, no decode error remained.

**Cost.** After a 4 s gap in intra refresh with B-frames, Chromium resumes 1.3 to 4 s later than before (4 of 5 runs on real processes), where it used to
show stale pictures.

**Rejected.**

- A new instance of hls.js at each such discontinuity lost up to 0.6 s of pictures before the gap.
- Holding back the incomplete group of B-frames, as for closed GOPs, [prevented the adaptation](hls-fallback-fails-after-a-frame-without-stuffing.md) of the next keyframe.
- A reset with intra refresh failed an existing test: a new decoder fails at 1 of the 6 recovery points tried in its clip.

**Tests.** `test_hls_fallback_decodes_the_whole_open_gop_after_a_gap` and `test_hls_fallback_restarts_in_played_open_gops`.

**Open.** Each has an expected failure.

- Intra refresh keeps the first cause: `test_hls_fallback_decodes_all_of_intra_refresh_after_a_gap`.
- A join at that recovery point fails too, at the first P-frame after the removed leading pictures: `test_hls_fallback_joins_intra_refresh_at_any_recovery_point`.
- A fan's own seek can land on an open-GOP keyframe: `test_hls_fallback_seeks_backward_in_open_gops`. Without any recovery point, Chromium could not free its buffer.
- The seeks of a new instance can show single played pictures while it loads: `test_hls_fallback_shows_no_played_picture_during_a_restart`.
