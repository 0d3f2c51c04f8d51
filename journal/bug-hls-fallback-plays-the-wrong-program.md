# The HLS fallback showed no picture if the PAT listed another program first

Found by an independent test of the clients (`hls_fallback_shows_no_picture_after_a_radio_program`). A DVB network table in that position stopped playback too.

**Cause.** hls.js reads only the first entry of a PAT.

**Fix.** The page replaces all entries with the lowest-numbered program that lists H.264.

**That caused a regression**, found by an independent comparison with the previous page: a program that lists H.264 but sends none, as an off-air
service does, displaced one with pictures. The page now prefers a program with H.264 packets, and keeps it until a discontinuity or a restart of hls.js.

**Tests.** `test_hls_fallback_plays_a_program_that_the_pat_does_not_list_first` and `test_hls_fallback_keeps_its_program_when_the_video_of_another_begins`.
