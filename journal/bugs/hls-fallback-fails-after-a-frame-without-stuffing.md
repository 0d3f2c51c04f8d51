# Chromium's HLS fallback had decode errors in an undisturbed stream with open GOPs

Found by a rerun of another fix on real processes: a decode error at frame 1200 of one clip, with or without input gaps, and a freeze of 4 s.

**Cause.** The page [moves a last frame without stuffing](hls-fallback-fails-at-a-divided-frame.md), about 1 in 184, to the next media segment.
The adaptation then took that frame for the segment's keyframe.

**Fix.** Moved frames are prepended after the adaptation, unless the media segment completes one of them. The same clip now plays without an error.

**Test.** `test_hls_fallback_plays_an_open_gop_after_a_frame_without_stuffing`.
