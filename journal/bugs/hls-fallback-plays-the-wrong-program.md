# The HLS fallback showed no picture if the PAT listed another program first

Found by an independent test of the clients (`hls_fallback_shows_no_picture_after_a_radio_program`). A DVB network table in that position stopped playback too.

**Cause.** hls.js reads only the first entry of a PAT.

**Fix.** The page replaces all entries with the lowest-numbered program that lists H.264.

**That caused a regression**, found by an independent comparison with the previous page: a program that lists H.264 but sends none, as an off-air
service does, displaced one with pictures. The page then preferred a program with H.264 packets, and kept it until a discontinuity or a restart of hls.js.

**So did that**, as the next independent test found: after an outage of program 1 for 6 to 20 s, or its late start, the page stayed on program 2.
The playlist has no discontinuity where program 1 returns. A media segment that starts with a keyframe of a preceding track now restarts hls.js there,
at the end of its buffer. The same instance would not do, since two programs need not share a time base.

That restart first froze the picture for 9 to 17 s. FFmpeg writes the last audio PES packet from before an outage after it, and hls.js took its time base
from that. A new instance no longer gets such a packet. Real processes then returned to program 1 within 1 s of program 2's last picture, after outages of
11 to 20 s in Chromium and of 12 s in Firefox.

**Limit.** As for the other restarts, the page recognizes a keyframe only by its random_access_indicator.

**Tests.** `test_hls_fallback_plays_a_program_that_the_pat_does_not_list_first`, `test_hls_fallback_changes_to_the_preferred_video_at_its_first_keyframe`,
`test_hls_fallback_keeps_its_program_through_a_media_segment_without_its_frames` and `test_hls_fallback_starts_at_once_after_the_last_audio_before_an_outage`.
The second replaces a test that required the page to stay on program 2.
