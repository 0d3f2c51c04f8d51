# A frozen frame covered the HLS fallback

Found by an independent test of the pages (`last_frame_covers_hls_fallback`). The page said "Live".

**Cause.** `LivePlayer.destroy` showed the canvas after it had removed the listener that hides it.

**Fix.** It hides the canvas.

**Test.** `test_blocked_page_reports_what_it_missed_and_a_stopped_player_uncovers_the_video`.
