# Firefox's HLS fallback freezes at some input gaps with MP3 (open)

Found by an independent test of the clients. With input gaps of 0.3, 1 and 2.2 s within 14 s, the picture froze for 6 to 14 s at the third gap.
The same gaps with AAC, and the third gap alone, caused no freeze.

**Cause.** Unknown. A prepared playlist with similar gaps, cut at frame boundaries, did not show it in 6 runs, so the test uses a real origin.

**Not fixed.** No fix was tried.

**Test.** `test_firefox_hls_fallback_plays_through_input_gaps_with_mp3` is an expected failure.
