# The HLS fallback showed no picture if the PAT listed another program first

Found by an independent test of the clients (`hls_fallback_shows_no_picture_after_a_radio_program`). A DVB network table in that position stopped playback too.

**Cause.** hls.js reads only the first entry of a PAT.

**Fix.** The page replaces all entries with the lowest-numbered program that lists H.264. Unlike over WebTransport, it does not check that this track has packets.

**Test.** `test_hls_fallback_plays_a_program_that_the_pat_does_not_list_first`.
