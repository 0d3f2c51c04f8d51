# The HLS fallback took 24 s on a small MTU

Found by an independent test of the pages (`hls_fallback_is_late_on_small_mtu`). The manual says 8 s.

**Cause.** The state `starting` restarted the timeout, although no media arrived.

**Fix.** It does so only after the first media.

**Test.** `test_page_falls_back_while_it_is_starting_without_any_media`.
